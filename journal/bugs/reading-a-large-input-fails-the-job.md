# Fortran ranks that only read a large shipped file fail the job

Status: fixed

**Found by** an independent tester (a model). With no shared file system, the job failed with "rank 3 changes 'mesh.dat' while it is open", though no rank wrote.

**Cause.** A borrowed file is copied at any open for reading and writing. That counted as a clash if anybody on the machine had the file open, and not only this rank.

**Fix.** Only the rank's own descriptors and maps count.

**Cost.** The first change of a large shipped file that is open reads the rank's descriptors and maps. That was not timed.

**Test.** `tests/directory/test_private_mode.py`.
