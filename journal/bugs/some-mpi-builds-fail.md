# conda's older MPICH, and sessions under Open MPI 5, fail

Status: open

**Found by** an independent tester (a model). Both run under their own `mpiexec`.

**conda's MPICH.** Its programs have a `DT_RPATH`, which comes before `LD_LIBRARY_PATH`, so they load their own library and not Ebbtide's. With 4.1.2 they abort in `MPI_Init`, and 3.4.3 gets false advice. 4.2.3, 4.3.2 and 5.0.2 gave right answers.
Preloading Ebbtide's MPICH would mend it. The test links a program to Debian's in that way.

**Open MPI 5.** `MPI_Comm_create_from_group` fails with "PMIx server unreachable", since `fabric/c/pmix.c` has no `PMIx_Group_construct`. It needs one. The test only looks for that call, since Debian has Open MPI 4.1.

**Test.** Expected to fail, in `tests/known_issues/test_refused_jobs.py`.
