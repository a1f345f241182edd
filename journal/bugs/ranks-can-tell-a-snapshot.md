# Five things that a rank can tell of a snapshot

Status: open

**Found by** a tester (a model) who wrote none of the code: the first two by [drawn programs](../drawn-programs.md), and the others by reading.

| What | Cause | A possible fix |
| --- | --- | --- |
| A private map of a deleted file that is no longer open becomes plain memory. A discarded page reads as zeros, and a page beyond the file's end gives no `SIGBUS`. | Only root can open such a file again. Refusing it would refuse every upgraded library. | Back it with a file made of its clean pages. |
| A `flock` that only a mapping holds is free after a move. | Locks are read from descriptors. | Refuse a lock in `/proc/locks` that no descriptor shows. |
| An open file becomes a copy at a move, if its name is removed and it has another that the rank did not make. | The kernel shows it as deleted. Its link count says nothing, because the journal keeps a link. | Search the job's directory for the inode. |
| In private mode, a shipped file over 4 MiB has extra links until the rank changes it. `gzip` declines a file with a second link. | Each rank's tree borrows the machine's copy by a hard link. | Clone the file, where the file system can. |
| The children of two ranks can have one process id, so `tmp.$$` can collide. | Each rank has its own namespace, and about 30,000 ids are divided among the ranks. | Divide the namespace's whole `pid_max`, where it is larger. |

**Test.** `tests/known_issues/test_kernel_state.py`. `python -m tests.drawn 0 20 --known` does not steer round the first two.
