# An upgrade or a reinstall failed suspended jobs

Status: fixed

**Found by** an independent tester (a model). After an upgrade, a suspended script's next Open MPI program failed in `MPI_Init`, and the
job could not be resumed. After a reinstall at another path, a Python job ran to its end and then failed with `ModuleNotFoundError`.

**Cause.** An image holds only what its rank has loaded. The rest comes later, by paths that the rank was given at its start. The
libraries' folder was named after a digest of their sources, so any change of the C renamed it.

**Fix.**

- A wheel always puts its libraries in the folder of ed243df4's wheel. That also serves a process that has yet to call `MPI_Init`.
- Each program that a rank executes gets this install's paths in place of another's, and a restore renews the links to MPICH.
- A rank's record names the Python install that it needs. A host that lacks it refuses the restore, and names the path.

**The option that lost** was to give a saved script the new MPI settings too. If one rank has started the next program and another is
still preparing its input, they would then speak different protocols. No worker can tell that this is so, since a process may load its
MPI at any time. So a job keeps its settings for life, with their faults, and the library serves both.

**Test.** `tests/upgrade/test_saved_ranks.py`, which builds ed243df4's wheel from the history.
