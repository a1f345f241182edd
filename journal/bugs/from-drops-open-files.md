# `--from` dropped files that a build had opened and the steps had written

Status: fixed

**Found by** two independent testers (models). An extended job's memory map had zeros for all earlier iterations, and its log had lost their lines.

**Cause.** The copy left out each file that no hook had been seen to open.

**Fix.** It leaves such a file out only if it is also unchanged since the build. For a memory map, its stamps tell.

That let an old file replace one that new parameters build differently, as a third tester found. `runtime/worker/rebuilt_files.py` now compares the two,
and copies the old arrays into an HDF5 or `.npy` file that only has more room. Otherwise the job stops and asks for `--variables`, since nothing records
whether the steps or the parameters made the difference. `new` does what 0.4.0 did.
Databases, the headings of logs, and builds that differ only by edited code came [later](from-and-files-that-builds-fill.md).

A writable map of over 16 MiB that one block has to itself has no stamps, so it counts as changed. We had listed that it replaces the
new build's. That no longer reproduces, with a new parameter or with edited code.

**Test.** `tests/data/test_files_from_another_job.py`.
