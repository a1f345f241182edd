# A waiting `scale` never got an outcome

Status: fixed

**Found by** an independent tester (a model)

**Cause.** A job that must keep one size refuses a new request, but one that was already waiting was neither served nor refused.

**Fix.** It is refused, with the reason, once the job runs at another size.

**Test.** `tests/control/test_pool_limits.py::test_a_waiting_request_is_refused_once_its_job_has_to_keep_another_size`.

**Cost.** It was not measured, beyond any figures above.
