# Fortran ranks that only read a large shipped file fail the job

Status: open

**Found by** an independent tester (a model). With no shared file system, the job failed with "rank 3 changes 'mesh.dat' while it is open", though no rank wrote.

**Cause.** A borrowed file is copied at any open for reading and writing. That counts as a clash if anybody on the machine has the file open, and not only this rank.

**Left.** No fix has been tried. The worker could ask whether this rank holds the file, and note the clash only at its first write.

**Test.** `tests/known_issues/test_files.py`.
