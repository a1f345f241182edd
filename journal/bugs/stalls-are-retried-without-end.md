# A job that stalls on every host is retried without end

Status: fixed

**Found by** a model, while it fixed the choice of hosts after a failure. With three simulated hosts that each break every attempt, the job began its 61st attempt with nothing saved.

**Cause.** A stall is blamed on the machines if the workers do not start, or if their messages do not arrive. `reason_to_give_up` in `control/core/backoff.py` does not count such attempts.
They only lengthen the pause before the next one, to at most a minute. So the job goes on taking machines.

**Fix.** A job fails, and can be resumed, after 40 attempts without progress that were blamed on machines of which none was lost. Lost and preempted machines still never fail a job.
Counting those too was tried, and broke that promise.

**Test.** `tests/control/test_bad_hosts.py::test_a_job_that_stalls_on_every_host_fails_in_the_end_and_can_be_resumed`.

**Cost.** It was not measured, beyond any figures above.
