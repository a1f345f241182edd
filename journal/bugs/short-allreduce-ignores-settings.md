# The short `MPI_Allreduce` ignored what a program sets while it runs

Status: fixed

**Found by** two independent testers (models), under MPICH. An algorithm chosen through `MPI_T_cvar_write` gave other last bits than `mpiexec`. An unsuitable operation ended the job in spite of `MPI_ERRORS_RETURN`.
Ranks with unlike rounding modes got unlike sums, where MPICH gives all the same.

**Cause.** [Our own reduction](../short-collectives.md) read only the environment, left its checks to `MPI_Reduce_local`, which reports to another communicator, and computed every rank's steps in the caller's mode.

**Fix.**
- After each write through `MPI_T`, the values of the settings that bear on the order are compared with their first ones. While they differ, MPICH makes the reductions. To count writes would not do, since one rank alone may write a value that all have.
- A scan of no cells, which sends nothing, has MPICH check each pair of type and operation once, on the caller's communicator. Buffers that MPICH would refuse are left to it.
- Each operand travels with its rank's two control words. A step is rounded as by the rank that MPICH gives it to, and only that rank gets its traps and flags.

Ranks cannot simply fall back to MPICH when their mode is unusual: all must choose alike, and none knows the others' modes before the operands have come.

**Cost.** An operand is 4 to 16 bytes longer. Three ranks summed one double in 1.6, 1.3 and 1.2 µs before, and in 1.0, 2.0 and 1.0 after, on a host with more work than cores.
Jobs that 0.6.0 began keep the shorter operands, since their ranks may hold its library, and so [keep the fault with rounding](saved-rank-keeps-its-faults.md).

**Test.** `test_what_a_program_sets_while_it_runs_counts_as_under_mpich` in `tests/fabric/test_short_collectives.py`, and the drawn reductions.
