# A program that its user may run but not read crashed its worker

Status: partly fixed

**Found by** an independent tester (a model). In an ordinary user's cluster, a program of mode 711 ended its worker, and the job failed after 50 attempts as "killed". So did `PR_SET_DUMPABLE`.

**Cause.** The kernel hides such a process's memory and descriptors, even from its tracer.

**Fix.** The job fails at once, and names the program and the cause.

**Cost.** It was not measured.

**Still open.** It runs under `mpiexec`. In a rank its changes to files could not be seen, so no save or rollback would be right.

**Test.** `test_a_program_that_its_user_may_not_read_stops_the_rank_by_name`. What is open is in `tests/known_issues/test_ranks.py`.
