# `run` and `wait` hung after `down`, or gave a false status

Status: fixed

**Found by** an independent tester (a model). They waited for a controller that `down` had stopped. `wait` for several jobs exited
with 1 in an outage, or if `retain_s` had removed one that had completed. So did a `run` whose submission got no answer.

**Cause.** `down` did not know of followers. Some calls lay outside the handling of outages, and jobs were followed one at a time.

**Fix.** `down` waits up to 60 s while a client waits for a job that it has suspended, and such a client then has only 5 s of
patience. `wait` watches all its jobs together. An unanswered submission names its job and key, and `run` exits with 75.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/cli/test_run_waits.py`.
