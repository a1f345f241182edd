# An HDF5 file that `ebbtide.once` opened lost its earlier datasets at a resume

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** 340 of 400 datasets were fetched, with no warning. It was a regression since 0.4.0.

**Cause.** To give HDF5 its file, the block was closed and built again. `once` returned the handle that was still open, which wrote
its empty index over the restored file.

**Fix.** No second build. `reopening.put` closes the file, writes it, opens it again and points each of h5py's objects at the one
of its name. SQLite gets the contents through its backup call, and a `ZipFile` reads its directory again. A file that `once` opens
in a step is marked, and the next worker's call does not empty it.

An open `ZipFile` also left an unreadable twin after a resume. It now gets its directory at each flush, and travels like any file.

**Test.** `tests/data/test_files_of_all_blocks.py`, and "libraries that know their files" in `test_drawn_files.py`.
