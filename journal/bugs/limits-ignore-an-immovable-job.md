# `limits` was confirmed and ignored for a job that must keep one size

Status: fixed

**Found by** an independent tester (a model)

**Cause.** Only `scale` checked for such a job.

**Fix.** Limits that exclude its size are refused, with the reason.

**Test.** `tests/control/test_saved_work.py::test_limits_that_exclude_the_size_that_a_job_must_keep_are_refused`.

**Cost.** It was not measured, beyond any figures above.
