# A script's later MPI program can run as separate one-rank programs

Status: fixed

**Found by** a model that was reading the guard. With `./solver; env -i ./solver` on two ranks, the second program saw a size of 1, and the job
completed. `mpiexec` does the same.

**Cause.** Only ranks that have never joined the others are checked. Checking all would also fail sound jobs: a tool that a solver starts with
an empty environment may be linked to MPI and never use it.

**Fix.** Every process of a rank is checked, but for the descendants of its running MPI program.

**Test.** `tests/programs/test_compiled.py`.
