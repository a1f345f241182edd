# Another person's work changed a file outside the folder through a hard link

Status: fixed

**Found by** an independent tester (a model), who tried to break [the bounds on another's work](anothers-work-leaves-the-folder.md). Alice's `case/input` was a hard link to `~/master`. Bob put a script that wrote `input`, and her `attach` changed both.

**Cause.** A sync writes into a file that has names which were not shipped, as `mpiexec` would. The bounds looked only at the shipped name.

**Fix.** For such a job the name gets a new file, and a line says that the other links are left as they were.

**Test.** The last test of `tests/live/test_isolation.py`.
