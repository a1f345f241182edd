# A timer's SIGKILL passes for a kill from outside, and an outside SIGUSR2 for the rank's own

Status: partly fixed

**Found by** an independent tester (a model).

**How it shows.** A helper whose own POSIX timer sends it SIGKILL rolls its job back each time, until that fails. A rank that dies of SIGUSR2 from outside fails its job with status 12, instead of rolling back. That job can be resumed.

**Cause.** SIGKILL arrives with no stop, so its sender is unknown. And the tracer follows the senders of only SIGKILL, SIGTERM, SIGINT, SIGHUP and SIGQUIT.

**Fix of the second.** The tracer follows every signal that can end a process, and [judges it as it arrives](caught-signal-completes-the-job.md).

**Still open.** The timer's SIGKILL, which fails the job by name. To excuse a process that has such a timer would also excuse a real kill of it, and the job would silently lack its work.
The timer's due time would tell them apart, but the tracer would have to follow its deletion, `exec` and moves too.

**Test.** `test_sigusr2_from_outside_counts_as_a_kill_of_a_shell` in `tests/snapshot/test_own_kills.py`. What is open is `test_a_helper_may_end_itself_by_a_timer`, in `tests/known_issues/test_ranks.py`.
