# A job that stalls on every host is retried without end

Status: open

**Found by** a model, while it fixed the choice of hosts after a failure. With three simulated hosts that each break every attempt, the job began its 61st attempt with nothing saved.

**Cause.** A stall is blamed on the machines if the workers do not start, or if their messages do not arrive. `reason_to_give_up` in `control/core/backoff.py` does not count such attempts.
They only lengthen the pause before the next one, to at most a minute. So the job goes on taking machines.

**What a fix needs.** One budget for all attempts that fail without progress, which preemptions and outages of the whole pool do not spend.

**Test.** `tests/known_issues/test_endless_stalls.py`.
