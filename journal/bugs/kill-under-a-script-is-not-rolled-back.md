# A process that was killed under a script gave cut results and status 0

Status: fixed

**Found by** two independent testers (models).

**How it shows.** In `./solver; echo finished`, a kill of the solver after `MPI_Finalize` gave a completed job with 19 of 100 lines. In `./solver | tee log`, a kill of `tee` failed the job.

**Cause.** A worker looked only at the ends of a rank's first process and of the one that was in MPI.

**Fix.** Once an ending signal has come from outside, the death of any of the rank's processes by such a signal is a crash. So that a program may still end its own helpers,
the tracer knows every call that sends one, the signal at a parent's death, and those that the kernel sends for terminals and timers.
The first version missed the kills at the end of a parent thread, and of a nested namespace.

An untraced rank would show only the end of its first process, and [no job has such ranks](untraced-rank-hides-a-caught-signal.md).

**Tests.** `test_a_kill_of_any_process_is_a_kill_of_the_rank` and `test_a_program_may_end_its_own_helpers_in_any_way` in `tests/programs/test_own_kills.py`.
