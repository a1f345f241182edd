# A constructor that cleared the output folder cleared it again when a block arrived

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** 74 of 80 files were fetched, with no warning. 0.4.0 got it wrong too.

**Cause.** A rebuild was kept from emptying files, but not from removing or renaming them.

**Fix.** In the worker's folder, a file gets a hard link before the build removes it or starts a program, and comes back when the
build ends. Elsewhere the old owner may be writing it, so a rebuild is only told that it is gone. Both cover Python, C, C++ and
Fortran (`removals.py`, `c_files.py`). What a build writes and a step removes is removed again after a rebuild.

The first version linked open files back, and they lost lines: the kernel calls an open file deleted for good once its name has
been unlinked. Such a file is now renamed.

**Cost.** The worker's other blocks wait while a rebuild that has removed a file, or has started a program beside written files, goes on.

**Test.** `tests/data/test_cleared_output.py` and `tests/ranks/test_removals.py`.
