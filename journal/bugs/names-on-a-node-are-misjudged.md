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

**First fix.** A forgotten miss leaves its hash behind, which mends the second row. That costs 8 bytes in each save for each such miss.

**Why no rule can mend the rest.** In each other row, two programs make the very same calls and need opposite treatment. `mkdir` that tolerates `EEXIST` takes a lock on one host, and makes a cache on each node.
A miss seeks another block's part, or one's own cache. `O_RDWR | O_CREAT` opens a common map, or a node's scratch file. Any rule that stops the first of a pair stops the second, which is right, and
[one folder for all ranks](../node-local-names.md) corrupts the second in silence. Only the user could say which is meant.

Watching a Python job's `TMPDIR` was tried, and mends the third row. But it stopped a right job whose blocks each keep a SQLite database of one name there, as the manual allows. So it was not kept.

**Rule.** The guard is deleted, which ends the false stop; see [A job changes only what it owns](../a-job-changes-only-what-it-owns.md). Each rank is a node of its own, as [the manual](../../docs/files.md#where-a-job-may-write) says. So the first three rows give what `mpiexec` gives with one rank on each host, which the test compares.

**Cost.** A program that expects all its ranks on one host now misses the others' files there, as it does under `mpiexec` on several, where the guard stopped some by name.

**Left.** A user whose `mpiexec` runs on one host gets another answer here, with no warning.

**Test.** `tests/directory/test_node_names.py`, and the expected failures of a lock in `/dev/shm`, and in the directory with `--folders each`, in `tests/known_issues/test_like_one_host.py`.
