# An untraced rank that catches a signal from outside completes its job early

Status: partly fixed

**How it shows.** A job runs with `--untraced` on a host that allows no tracing. Its solver catches SIGTERM, stops in good order and exits with 0. The job is `completed`, as it would be under `mpiexec`.

**Cause.** [Only the tracer sees a signal arrive](caught-signal-completes-the-job.md).

**Fixed part.** A shutdown, systemd and Slurm signal every process of a unit. Each untraced rank has a parent that blocks all signals, in a process group of its own. If SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGUSR1 or SIGUSR2
is pending there when the rank ends, the rank counts as killed by it. That costs one system call. It relies on the parent being signalled before the solver has finished stopping.

**Still open.** A signal to the solver alone, as from `kill` or a watcher of memory.

| option | why it lost |
| --- | --- |
| Start the rank with those signals blocked | A program may unblock them, and `timeout` and pools could no longer end their own children. |
| Have seccomp refuse their handlers | The rank's own signals would silently skip their handlers too. |
| Wrap `sigaction` in the message library | It misses static programs, `sigwait` and `signalfd`, and a sender that has exited cannot be told from the rank's own child. |

**Tests.** `test_a_signal_to_every_process_is_a_kill_though_the_rank_catches_it` in `tests/snapshot/test_untraced.py`. What is open is
`test_an_untraced_rank_that_alone_gets_a_signal_and_catches_it_counts_as_killed`, in `tests/known_issues/test_ranks.py`.
