# A fixed name in `TMPDIR` or `/dev/shm` means another file in each rank

Status: open

**Found by** a model that compared programs with `mpiexec`. Three ranks appended to one name in `/dev/shm`, and rank 0 read back only its own part.

**Cause.** Each rank is a node of its own. A program that relies on all ranks being on one host differs as it would on a cluster.

**Why it stays.** The calls are the same as those of a program that keeps a scratch file on each node, which must work.

**Test.** `tests/known_issues/test_programs.py`.
