# A job that had to keep one size stayed small after a rollback

Status: fixed

**Found by** an independent tester (a model)

**Cause.** A recovery starts on whatever is free, and counts on growing afterwards. A job that has lost a variable never grows.

**Fix.** Such a job waits for its fixed size or its granted pin. After four boots' time it takes what there is, so that a shortage cannot
hold it up for good.

**Test.** `tests/control/test_pool_limits.py::test_a_job_that_will_never_grow_waits_for_its_fixed_size_if_that_can_come`.

**Cost.** It was not measured, beyond any figures above.
