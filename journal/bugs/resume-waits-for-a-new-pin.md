# In a shortage, a resumed job waited for a size that it had never had

Status: fixed

**Found by** an independent tester (a model)

**Cause.** A job whose pin is not yet granted started at its own size only if the quota was the obstacle.

**Fix.** It does so after any refusal, and the request stays queued. A job that must keep one size first waits its usual four boots, since it
could not grow later. Our first fix overlooked that, and a second tester saw such a pin refused after a shortage of 8 s.

**Test.** `tests/control/test_saved_work.py::test_a_resumed_job_does_not_wait_for_a_new_pin_that_the_cloud_cannot_serve`.

**Cost.** It was not measured, beyond any figures above.
