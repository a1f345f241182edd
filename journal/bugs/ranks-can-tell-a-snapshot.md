# Five things that a rank can tell of a snapshot

Status: open

**Found by** a tester (a model) who wrote none of the code: the first two by [drawn programs](../drawn-programs.md), and the others by reading.
Four have been narrowed since. This is what is left.

| What | Cause | A possible fix |
| --- | --- | --- |
| A private map of a deleted file that is no longer open becomes plain memory. A discarded page reads as zeros, and a page beyond the file's end gives no `SIGBUS`. | Only root can open such a file again. Refusing it would refuse every upgraded library. | Back it with a file made of its clean pages. |
| A mapping does not hold its file's lock after a move, so closing the descriptor frees it. If it was closed before, the snapshot is refused, but not for an `F_OFD_SETLK` lock or one whose taker has ended. | A restore opens the file anew for the mapping. `/proc/locks` names no holder, only a `flock`'s taker. | Note at `mmap` which open file is mapped. |
| A file that is mapped and no longer open becomes a copy at a move, if its name is removed and it has another that the rank did not make. So does one elsewhere that is open only to be read. | The kernel shows it as deleted, and a mapping shows no link count. Refusing the reader would refuse upgraded packages, which are often hard links. | Search for mapped inodes too. |
| In private mode, a shipped file over 4 MiB has extra links until the rank changes it. `gzip` declines a file with a second link. | Each rank's tree borrows the machine's copy by a hard link. | Clone the file, where the file system can. |
| The children of two ranks can have one process id, so `tmp.$$` can collide. With 128 ranks, one must get 32,752 ids ahead of another; or 240, before Linux 6.14 with a `pid_max` of 32,768. | Each rank has its own namespace, and starts at its share of the ids. | Have the tracer wrap each rank's ids within its share. |

A deleted file that ranks on two hosts both hold open is not detected either, so each gets a copy at a move. That has no test of its own.

**A file elsewhere was lost once, and the cause is not proved.** In `python -m tests.drawn 138 139 --modes namespaces`, rank 1 renames the folder `d` over the
empty folder `c` at step 288. In a run with 21 moves and 12 rollbacks, `c/a` was then missing, and the job ran on. Two reruns were right. Reading found two ways
to that very loss. Tests in `tests/directory/test_elsewhere.py` showed both, and both are fixed:

- An undo followed a link that had taken a folder's place. So it deleted, or wrote, a file of another name. Such a path now counts as absent.
- A folder's rename checked only the names that were in it, so a stale file that was missing stopped nothing. It now stops the job by name.

The README keeps the case until a long sweep of seeds has shown that there is no third way.

**Test.** `tests/known_issues/test_kernel_state.py`. `python -m tests.drawn 0 20 --known` does not steer round the first two.
