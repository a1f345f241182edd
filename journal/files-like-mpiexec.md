# Private mode learns the ordinary habits, and buffers are flushed after every hook

Superseded by [A job changes only what it owns](a-job-changes-only-what-it-owns.md).

**The problem.** 0.5.0's tests hold about a hundred jobs that use files. They now run as processes, with no shared file system and with one, and are compared with the
same hooks under `mpiexec`. Up to 15 share one job, each in its own folder, so that they share six disturbances. Shared mode differed only over a named pipe and a rename
from `TMPDIR`. The rest was in private mode, or at a job's end.

| what they found | options | chosen |
| --- | --- | --- |
| Every rank's `mkdir` succeeded. | To call that a clash would stop `try: mkdir` and `mkdir -p`, which look just like a lock. To roll back and replay with one winner would cost nearly every job a rollback. | The coordinator keeps a table of first makers, at one round trip a new folder. Two winners still clash, so safety does not rest on it. A look [waits for an earlier looker](bugs/private-mode-does-not-order-by-messages.md), or `if not exists: mkdir` would always fail. |
| A write into a missing folder never failed, since another rank might have made it. All three drawn seeds stopped over that. | | The same table is asked. |
| All ranks write `mesh.in` in `setup`, or compile one library, and read it later. That needed a shared file system. | Hashing every file at a checkpoint would lengthen the pause. Equal contents alone are unsound: each rank's counter holds 1. | A file written before the first step, with no message received meanwhile and nothing read, is hashed once. Ranks with equal hashes need nothing of each other. Since a lock could order such writes, locks now count as needs. |
| Each rank's copy of `settings.txt` was fetched. | 0.5.0 dropped all equal parts, and so lost equal lines of a log. | Equal parts are dropped unless they were appended. |
| A constructor that clears the output folder clashed with `setup`. MPI's own first messages made every later `exists` a need. | | The constructor has an iteration of its own, and the count of messages begins after it. |
| Buffered rows were missing from a stopped job's files, and so from `--from`. | A flush at each checkpoint, as in 0.5.0, makes files depend on when checkpoints come. A forked child could flush into a copy, at a fork for each checkpoint. | A flush after every hook is the same in every run. It takes 3 µs, or 36 with an unchanged HDF5 file open. `open` is wrapped to find the streams, which also lets `tell` be heard. |
| What `__del__` wrote was lost. | | The job was freed by the collector of cycles, which closed its files first. It is now dropped after the `atexit` handlers. Plain Python leaves an open gzip stream without its end; 0.5.0 did not, so it is closed then too. |
| Rewriting 24 MiB on a disk of 60 never saved again. | | A private tree is rolled back from the store, so its journal had copied two intervals for nobody. It now copies only while a checkpoint is being stored. With no link to hold an inode's number, a removal marks all its pieces as changed. |
| Any full disk failed the job. | | As in 0.5.0, it rolls back if it holds at most a quarter of a machine's disk. |
| A rename from `TMPDIR` gave `EXDEV`. | A real rename would work on some hosts only. | The tracer copies and removes, unless a descriptor or a second link could tell. |
| A borrowed shipped file showed many links. | A copy for each rank; a clone, which ext4 lacks. | The tracer shows 1. Only jobs that ship such a file pay the extra stop. |

**Given up.** With no shared file system, 0.5.0 let blocks fill one memory map or HDF5 file, and list a folder in which others write. A rank that only writes its own bytes
of a map cannot be told from one that reads another's, nor a filtered listing from a whole one. Such jobs now stop by name there.

**What a call costs.** `python -m tests.directory.call_costs`: medians in microseconds, the range of three runs on a very busy host.

| | plain | shared | private, before | private, now |
| --- | --- | --- | --- | --- |
| `stat` in the directory | 2 | 2 | 129-151 | 57-59 |
| `stat` elsewhere | 2-3 | 2-3 | 64-78 | 34-55 |
| open, read and close | 11-15 | 12-17 | 226-354 | 141-234 |
| append a line | 1 | 71-95 | 94-166 | 78-117 |
| make a small file | 36-52 | 504-863 | 831-1,334 | 732-775 |
| overwrite 8 MiB that was saved | 3,800 or more | 6,700-12,300 | 9,650-10,140 | 4,200-5,510 |

A path is now resolved with one `O_PATH` open instead of a `readlink` for each name, which alone gives the second row. A folder's parents are noted once an
iteration, which gives the rest of the first. The last row is the journal's change. Making a file remains the largest gap.
