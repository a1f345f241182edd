# `put` over a Fortran input kept the job from ever being saved

Status: fixed

**Found by** an independent tester (a model). Two ranks had `open(10, file='control')`. After `put` no save succeeded, on a local disk too, and `cancel` lost the work since.

**Cause.** Fortran opens every file to write. The edit took the old file's name, and ranks that can write one deleted file cannot be saved apart.

**Fix.** The edit gives the old file another name, among its notes in the tree. It is then saved and restored as one file, and writes to it stay shared. On a local disk only a file that somebody holds gets one, and the next edit removes those that are no longer held.
A file server does not tell who holds a file, so there each gets one, up to 1,000 files and 256 MiB for a job. Beyond that the save is refused as before.

The other option was to give each rank a copy while nobody has written the file, and to stop the job at a later write. That stop would come again at every resumption, so the work would be stranded.

**Cost.** The old file stays in the job's checkpoints meanwhile, and each rank that holds it searches the tree once for the new name.

**Test.** `tests/programs/test_replaced_input.py`.
