# A timer's SIGKILL passes for a kill from outside, and an outside SIGUSR2 for the rank's own

Status: open

**Found by** an independent tester (a model).

**How it shows.** A helper whose own POSIX timer sends it SIGKILL rolls its job back each time, until that fails. A rank that dies of SIGUSR2 from outside fails its job with status 12, instead of rolling back. That job can be resumed.

**Cause.** SIGKILL arrives with no stop, so its sender is unknown. And the tracer follows the senders of only SIGKILL, SIGTERM, SIGINT, SIGHUP and SIGQUIT.

**No fix was built.** To excuse a process that has such a timer would also excuse a real kill of it, and the job would silently lack its work. The timer's due time would tell them apart.
To follow SIGUSR1 and SIGUSR2 would stop each of a program's own, and drop them at a move.

**Test.** `test_a_helper_may_end_itself_by_a_timer` and `test_sigusr2_from_outside_counts_as_a_kill`, in `tests/known_issues/test_ranks.py`.
