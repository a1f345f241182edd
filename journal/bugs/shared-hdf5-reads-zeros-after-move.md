# A block that moved read zeros from a file that other blocks held open too

Status: fixed

**Found by** an independent tester (a model). A log that all blocks append to, read back by Python or by a program, went wrong alike.

**Cause.** The file stayed with the other blocks. The new worker had a file of that name too, so nothing noticed.

**Fix.** A block that lacks its own version of a file *misses* it, and checkpoints record that. It can write on. If it reads, the job
starts again at a fixed size. Python's openings, h5py's calls and the kernel's reports of reading show it. A file that builds have left
open and no hook has changed, such as a table, is not missed.

**What lost.** Counting every opening for reading and writing as a read would have pinned each job that only adds to a shared
HDF5 file. Merging two HDF5 files needs to know which version of each cell is newer.

**Cost.** A job that reads such a file back, or whose blocks all write one SQLite database, loses its elasticity.

**Test.** `test_a_job_starts_again_if_a_block_needs_what_could_not_come_along` and
`test_a_job_that_reads_nothing_that_it_misses_goes_on_moving`, in `tests/data/test_travelling_files.py`.
