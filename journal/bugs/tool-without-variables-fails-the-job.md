# A script's tool that is linked to MPI fails the job under `env -i`

Status: open

**Found by** an independent tester (a model), from what [the design](../in-place-of-mpiexec.md#scripts-that-change-the-environment) admits. It has been reproduced.

**How it shows.** The job fails by name. Under `mpiexec` each rank's tool would run alone.

**Cause.** The same check catches a solver that has lost the job's variables, which would silently run as separate copies.

**No fix was built.** The two make the same calls, and differ only in what the user meant. Accepting one accepts the other: `mpiexec -n 2 env -i ./solver` ran two worlds of one rank, with no warning.

**Test.** `tests/known_issues/test_ranks.py`.
