# The guard for names in `TMPDIR` and `/dev/shm` misses some needs, and stops a right program

Status: open

**Found by** an independent tester (a model), from [the guard's design](../node-local-names.md). Each row has been reproduced.

| what happens | cause |
| --- | --- |
| Every rank wins a lock that is made there with `mkdir`, with no warning. | Those are also the calls of a cache on each node. |
| A rank misses another's file, and the job completes, if over 512 other names were missed since. | Old misses are forgotten, to bound the notes. |
| A block misses another's file in `TMPDIR`, and the job completes. | A Python job's `TMPDIR` is not watched. |
| A program is stopped if each rank opens its own scratch file of one name with `O_RDWR` and `O_CREAT`. | Those are also the calls of a common map. |

The first three give the answer of `mpiexec` with one rank on each host, and not that of one host.

**No fix was tried** beyond [the guard](node-local-names-differ.md). Stricter rules would stop right programs.

**Test.** `tests/known_issues/test_node_names.py`.
