# A rank that an earlier release saved goes on with that release's wrong answers

Status: open

**Found by** an independent tester (a model), who read the upgrade notes. A run then showed it: a program that 0.6.0 had suspended got unlike sums from one `MPI_Allreduce` after the upgrade, and completed.

**Cause.** An image holds the message library and the Python that its rank began with. Every fault that a later release mends inside a rank stays in it.

**What was weighed.** None of these was built.

| | why not |
| --- | --- |
| Put the new library in the image | Its queues, MPI's tables and the stacks of waiting threads point into the old code. Nor would it undo a wrong number that was computed before the save. |
| Repeat every such job from its start, as for [0.5.0](job-of-0-5-0-resumes-with-its-error.md) | The faults need rare calls, so nearly all of the work that this throws away is sound. Suspended jobs are promised to go on. |
| Stop by name those whose programs import an affected call | mpi4py and the Fortran bindings import every call, and nearly every program has `MPI_Allreduce`. It needs a way to go on regardless, and is the next thing to try. |

[The upgrade notes](../../UPGRADING.md) list the calls, release by release.

**Test.** `test_a_program_that_0_6_0_suspended_goes_on_without_its_faults` in `tests/known_issues/test_mpi_calls.py`.
