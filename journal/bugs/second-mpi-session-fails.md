# A second MPI session failed

Status: fixed

**Found by** an independent tester (a model). `MPI_Session_init` after `MPI_Session_finalize` aborted with "Device or resource busy".

**Cause.** The library let a process open its endpoint only once.

**Fix.** A process that has left may join again, as a script's next program does.

**Cost.** It was not measured.

**Test.** `test_a_rare_call_works_under_mpich[sessions]`.
