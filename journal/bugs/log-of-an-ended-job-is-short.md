# The log of a job that had just ended lacked its last lines

Status: fixed

**Found by** the test suite, once: `logs` straight after `wait` had nothing that the job had printed.

**Cause.** A job's end comes from its coordinator, and its last lines from the agents, up to a second later. The API says when a log has
ended, but only `--follow` waited for that.

**Fix.** `Client.logs`, and so `ebbtide logs`, waits for the end of the log if the job has ended. That takes 5 s at most.

**Test.** `tests/live/test_logs.py::test_the_log_of_a_job_that_has_just_ended_is_whole`.
