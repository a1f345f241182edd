# A job started again at a resume if its constructor removed its HDF5 file, opened it with "w-", or created a group in one opened with "a"

Status: fixed

**Found by** an independent tester (a model).

**Cause.** The block was built a second time with its file in place, and only the mode "w" forgave what that build found. It was a
regression since 0.4.0.

**Fix.** The file is [put in place under the open objects](hdf5-from-once-loses-datasets.md), after one build that finds what the first found.

Outside the working directory the file is always there. A rebuild now finds its groups under "a" too, and leaves the attributes
and datasets that it finds unchanged. A worker's first build, which passes for block 0's, no longer locks block 0's file.

**Left.** Outside the working directory, a file with `libver="latest"` that a worker held open when it ended stays marked as open.
The resume fails with HDF5's own message, which names `h5clear`. Clearing the mark could let in a second writer where locks are off.

**Test.** "libraries that know their files" and `test_an_hdf5_file_elsewhere_keeps_its_attributes_through_moves`, in `tests/data/test_drawn_files.py`.

`tests/known_issues/test_files.py` shows what is left.

**Since 0.5.0** every block is a process, and [its files are compared with those of `mpiexec`](../files-like-mpiexec.md). That ended what was left, and the tests are in `tests/data`.
