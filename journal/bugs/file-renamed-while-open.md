# A file that was renamed, removed or closed after the build was wrong after a move

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** Lines went to a new file under the first name, after a run of NUL bytes. The same befell a name drawn from the clock.
A file that a step had opened and removed made the restore fail.

**Cause.** The rebuild opened the first name, and got only the saved position.

**Fix.** A block saves what has become of each file that its build left open, and that is done to the rebuild's before the files get their
contents (`held_files.py`). Renaming the file serves HDF5 and memory maps too. If another block uses it, the descriptor is pointed
at the right file instead, and where that cannot work the job starts again. A first version lost track of HDF5 files, which get another
descriptor when they are given their contents. A later tester found needless restarts, for a map over a named temporary file, an HDF5 file
elsewhere with a drawn name, and a shared database whose settings were read. Those are mended. SQLite will not write to a renamed file,
so the connection to a database with a drawn name is closed and opened again under the first name, with its functions and settings
(`ReadsDrawnDatabase`). Outside the working directory such a database used to begin anew, with no warning. A connection with a `factory` of
its own, or a second one, is not opened again (`tests/known_issues/test_files.py`).

That mending broke a memory map with a drawn name outside the working directory and `TMPDIR`, as a rerun of the tester's cases showed.
0.4.0 moved such a job. Now the block wanted its first file back, which can be neither renamed there nor reached through the descriptor, so the job
started again. The first file is now mapped at the same address (`pages.map_instead`). A first version knew a drawn name by the file's still
having it, which holds only at the first move.

**Cost.** The contents of an open file that has no name are saved with the variables.

**Test.** `Renamed`, its subclasses, `Unnamed`, `Closed` and `DrawnMapElsewhere` in `tests/data/ordinary_files.py`, and `tests/data/test_drawn_operations.py`.

**Since 0.5.0** every block is a process, and [its files are compared with those of `mpiexec`](../files-like-mpiexec.md). That ended what was left, and the tests are in `tests/data`.
