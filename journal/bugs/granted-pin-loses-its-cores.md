# The cores of a granted pin were given to a younger job

Status: fixed

**Found by** an independent tester (a model)

**Cause.** A pin reserved only the cores that its job had at the moment. Once the job had recovered on fewer workers, the rest of its quota
looked free.

**Fix.** The demand states the granted pin, which stays reserved.

**Test.** `tests/control/test_pool_limits.py::test_a_granted_pin_stays_reserved_while_its_job_recovers_on_fewer_workers`.

**Cost.** It was not measured, beyond any figures above.
