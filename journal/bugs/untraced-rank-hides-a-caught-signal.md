# An untraced rank that caught a signal from outside completed its job early

Status: fixed

**How it showed.** A job ran with `--untraced` on a host that allows no tracing. Its solver caught SIGTERM, stopped in good order and exited with 0. The job was `completed`, as it would be under `mpiexec`.

**Cause.** [Only the tracer sees a signal arrive](caught-signal-completes-the-job.md). A first fix looked for the signal at the rank's parent, which caught a shutdown, but not a signal to the solver alone.

| option | verdict |
| --- | --- |
| Start the rank with those signals blocked | A program may unblock them, and `timeout` and pools could no longer end their own children. |
| Have seccomp refuse their handlers | The rank's own signals would silently skip their handlers too. |
| Wrap `sigaction` in the message library | It misses static programs, `sigwait` and `signalfd`, and a sender that has exited cannot be told from the rank's own child. |
| Poll `SigCgt` in `/proc`, and refuse a rank that has a handler | It is a race, and most solvers and every shell have one. |
| Keep `--untraced`, and document it | An option is no fix. It also let [an absolute path mean another file](untraced-job-reads-the-users-files.md). |
| **Run no job on such a host** | Chosen. |

**Rule.** A worker that cannot trace starts no rank, and fails the job by name. A team's own host of that kind is `unfit`, and takes no work. The option is gone, and with it the search for an untraced job's changed files,
the confinement of such a job to one host, and the reports that told the controller of it.

**Cost.** Hosts without `ptrace`, and other processors than x86-64, ran jobs until now. But those jobs were never saved, moved or resized, and failed at any crash, so Ebbtide gave them only a queue.
Such a computer still submits jobs, and runs `ebbtide.run`, which works in the caller's own directory and has no dependants.

**Test.** `test_no_rank_of_a_job_starts_and_its_error_says_why` in `tests/snapshot/test_untraced.py`.
