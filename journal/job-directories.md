# A rollback builds a new directory, and the journal is only ever read

Partly superseded by [A job changes only what it owns](a-job-changes-only-what-it-owns.md).

**The problem.** Release 0.5.0 gave each worker a directory, and worked out from inside Python which block had used which file. Blocks could not
pass data through files, and compiled code's writes had to be guessed. An MPI program expects one directory, which must go back with the job.

## Hearing of writes

Prototypes tried these. Times are in microseconds, with the watcher on the rank's core.

| way | write 4 KiB (bare: 4) | write 1 MiB (251-271) | open to read (1.6-2.3) | outcome |
| --- | --- | --- | --- | --- |
| the tracer stops the call | 28-38 | 300-363 | 2.0-2.8 | chosen |
| FUSE in Python, with no journal | 17-19 | 887-1,211 | 39-47 | It still needs a journal, and a server that moves. |
| seccomp's user notification | | | | Under a 1 kHz timer, stdio silently lost 0.6-1.0% of its output. |
| `LD_PRELOAD` | | | | Not run: it cannot see the calls inside glibc. |

## Going back

The prototype undid its journal in place. To be safe from zombies it then gave every folder and written file a new inode. Without that, a call
already under way spoiled 1 rollback in 89, and a late call with an absolute path remained a gap. A crash in the middle was never tried, and its
files were in no store.

But `saved` means that the store has the files, and storing them in the background needs a reader for the directory as it was at the boundary.
With that reader, an undo in place is needless. Each attempt builds a new tree, and the tracer shows it to the ranks at one fixed path.

- A crash in the middle leaves an unfinished folder that nobody uses.
- A late call, even with an absolute path, lands in the old tree.
- A file of which the fenced journal has no record is hard-linked. Any other is copied, from the old tree and its journal.
- Every piece is checked against the checkpoint's checksum, and comes from the store if it differs. So the journal is never synced, and a lost,
  old or damaged directory needs no code of its own. The price is that a rollback reads all the written files once.
- The new attempt removes the old journal. If it then needs the older checkpoint, the changed pieces come from the store.

A rank's own tree in [private mode](private-directories.md) has the same journal, reader and builder.

## Storing

One worker stores the shared tree. Sharing that out by path would need each worker to know of the others' renames and links, so it was left for
a job that needs it. Pieces are 1 MiB. 0.5.0 listed every file in the manifest; here a listing of over 2 KiB is stored by itself. As in 0.5.0, a
stream that is less than half in use is stored again.

Garbage collection assumes that a listing names only new streams and those of the listing before. A rank that moves while its checkpoint is still
being stored would break that, so it then takes along only the entries that cannot have changed.

## Measured

`python -m tests.directory.measure`: milliseconds, the range of three runs on a busy host. The store is a folder on the same ext4 disk, files
are in the page cache, and there is no tracer.

| | one line | 256 MiB in 4 files | 10,000 small files |
| --- | --- | --- | --- |
| added to a checkpoint's pause, shared | 0.5-0.7 | 0.5-0.7 | 0.7-1.1 |
| the same, private | 0.5-0.7 | 0.6-1.1 | 3.0-3.7 |
| storing all, in the background | 10-22 | 184-388 | 1,820-2,540 |
| a checkpoint after one more write | 4-9 | 9-14 | 62-105 |
| a rollback from the old tree | 5-6 | 80-117 | 833-1,065 |
| a rollback from the store | 2-4 | 215-288 | 996-1,105 |
| a move, shared | 1-2 | 2-4 | 2-4 |
| a move, private | 4-7 | 290-1,201 | 2,064-2,266 |
| writing all anew, with the journal's copies | 0.5-2 | 217-406 | 3,916-5,112 |

Hearing of a write that needs no record takes 8-13 µs. At first the pause looked at each written file, to sync it for other hosts, which took 36-48 ms
for 10,000. Noting at the write whether the file system can have other hosts removed that. On a network file system the syncs remain. A writable
shared map is copied whole after each checkpoint, before its rank runs on, since a store into it makes no call.

## What the tests found

Seeds 100-149, 200-249 and 300-349 of `python -m tests.directory.random_runs` end as undisturbed runs do, in both modes. They made 3,398 moves and
2,007 rollbacks. Of those, 600 had zombies, which completed 1,465 calls late, and 543 rebuilds were cut short. On the way there:

- Two seeds lost a hard link: one to a shipped file, which had no entry, and one to a symbolic link.
- I had assumed that a write to a file with no name matters to nobody. Once the old tree is removed, a zombie's open file has no name there, and is the
  very inode that the new tree has linked. Such a write now meets the fence. The random zombies had held no descriptors; they do now.
- Reading the protocol showed that one worker could store the final files while another's ranks were still flushing theirs at exit. Workers now wait
  for `AllConcluded`.

Not tried: NFS or Lustre. The code opens files and folders again where NFS would answer from its cache, but only by reasoning.
