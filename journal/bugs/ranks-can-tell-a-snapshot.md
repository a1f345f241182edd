# Five things that a rank can tell of a snapshot

Status: fixed

**Found by** a tester (a model) who wrote none of the code: the first two by [drawn programs](../drawn-programs.md), and the others by reading.
The table gives them as they stood after a first narrowing.

| What | Cause | A possible fix |
| --- | --- | --- |
| A private map of a deleted file that is no longer open becomes plain memory. A discarded page reads as zeros, and a page beyond the file's end gives no `SIGBUS`. | Only root can open such a file again. Refusing it would refuse every upgraded library. | Back it with a file made of its clean pages. |
| A mapping does not hold its file's lock after a move, so closing the descriptor frees it. If it was closed before, the snapshot is refused, but not for an `F_OFD_SETLK` lock or one whose taker has ended. | A restore opens the file anew for the mapping. `/proc/locks` names no holder, only a `flock`'s taker. | Note at `mmap` which open file is mapped. |
| A file that is mapped and no longer open becomes a copy at a move, if its name is removed and it has another that the rank did not make. So does one elsewhere that is open only to be read. | The kernel shows it as deleted, and a mapping shows no link count. Refusing the reader would refuse upgraded packages, which are often hard links. | Search for mapped inodes too. |
| In private mode, a shipped file over 4 MiB has extra links until the rank changes it. `gzip` declines a file with a second link. | Each rank's tree borrows the machine's copy by a hard link. | The tracer now shows one link. |
| The children of two ranks can have one process id, so `tmp.$$` can collide. With 128 ranks, one must get 32,752 ids ahead of another; or 240, before Linux 6.14 with a `pid_max` of 32,768. | Each rank has its own namespace, and starts at its share of the ids. | Have the tracer wrap each rank's ids within its share. |

A deleted file that ranks on two hosts both held open was not detected either, so each got a copy at a move.

**Fix.** Mappings and deleted files are [restored or refused](../what-a-mapping-holds.md). The tracer shows a borrowed file with one link. Each rank's ids wrap within its share, so
a rank can repeat its own, as a host does when all ranks together have used as many.

**A file elsewhere was lost once, and the cause is not proved.** A sweep has since found [two more ways](stale-names-used-silently.md). In seed 138 of the first generator, with namespaces, rank 1 renames the folder `d` over the
empty folder `c` at step 288. In a run with 21 moves and 12 rollbacks, `c/a` was then missing, and the job ran on. Two reruns were right. Reading found two ways
to that very loss. Tests in `tests/directory/test_elsewhere.py` showed both, and both are fixed:

- An undo followed a link that had taken a folder's place. So it deleted, or wrote, a file of another name. Such a path now counts as absent.
- A folder's rename checked only the names that were in it, so a stale file that was missing stopped nothing. It now stops the job by name.

That program was then right in 12 more runs, with 374 moves and 197 rollbacks. No loss showed in 38 whole runs of the wider generator either. That does not prove that there is no third way.

**Test.** `tests/snapshot/test_names_and_ids.py`, and the drawn programs, which no longer steer round any of this.
