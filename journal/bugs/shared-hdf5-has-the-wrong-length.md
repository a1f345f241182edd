# A dataset in an HDF5 file that blocks shared ended with the wrong length

Status: fixed

**Found by** an independent tester (a model).

**Cause.** A block that [misses](shared-hdf5-reads-zeros-after-move.md) such a file may not read it, but asking for a dataset's length did
not count as reading. So a block that appended began again at 0.

**Fix.** It counts, if the dataset can grow. The job starts again at a fixed size. So does one that used to fail at a move, because a
block's own dataset was not in its new worker's file.

**Test.** `GrowsADatasetThatAllBuild` in `tests/data/test_travelling_files.py`. With the fix taken out, two blocks end with 14 rows of 27.
The first test, `GrowsInTheHdf5OfAll`, still passed then: that job starts again for another reason too.
