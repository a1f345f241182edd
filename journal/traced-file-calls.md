# Traced file calls

OpenFOAM took 1.2 to 2.0 times as long as under `mpirun`, and a case of 14,000 tiny files 158 s against 24. In each step of 7 ms, that case's rank 0 asks about 55 dictionaries, flushes its output 277 times, makes four folders and two files, and appends to four more.
All figures are from four CPUs of a busy AMD EPYC VM, on ext4.

## The limit

A stop costs 21 µs even if the tracer does nothing, and a call whose result it must hear stops twice. So a call is either kept from stopping, or costs tens of times what it did. Medians of 1,000 calls from C, in µs, one or two runs:

| | untraced | before | now | by |
| --- | --- | --- | --- | --- |
| `stat` of an unchanged file, again | 1.2 | 69 to 84 | **1.9** | passing the filter |
| `mkdir` | 40 | 490 to 990 | 370 | the journal's changes, and resolving a new name from its folder |
| Create, write and close | 23 | 1,270 to 2,270 | 675 | the same |
| `unlink`; `rmdir` | 16; 178 | 360 to 400; 640 to 740 | 230; 480 | the journal's changes |
| `write` | 0.9 | 160 to 210 | 166 | |
| `open` to read; `fstat` | 2.4; 0.5 | 86; 60 | 87; 54 | |
| A seek | 0.2 | 21 to 28 | 21 | |

## A repeated `stat`

A first trial remembered the last answer in the rank, and let the call pass if the kernel gave the same again. It could go wrong: a path above the job's directory may show the machine's file at first, and the job's own later, while the machine's stays as it was.
Its mark was also a spare register, which a later call of the program's could inherit by chance.

So the tracer must vouch for a file. It does so only for one in the job's tree, reached through no link, whose answer it did not have to correct, and whose `ctime` is a second old. The mark is the high half of a descriptor's register, which no ordinary call sets.
The answer is always the kernel's present one. After a rollback the files have new inodes, so the calls stop again. In plain mode and behind a wall they always do. If another library wraps `stat`, it gets every call.

## The journal

A new file made four inodes in the journal, and ext4 is slow to find one after many have been freed. It also sought a record of renames for each folder above it, twice.

| change | why it is safe |
| --- | --- |
| `there` is a hard link to the name's record | Only its existence is read. |
| A file that is new in the interval has no record of its size | No past has it. An old file can come to a missing name only by a rename or a link, which leaves its own record first. Not on network file systems, where that might not show yet. |
| One mark says whether any folder has been renamed | It is made before the first record of a rename. |

These were timed only together. **Rejected: no records at all for the files of a new folder.** That halved the cost in a trial, but the check for cleaners would miss such a file's removal, and the job would go on without it.

## Output

Each flush woke the worker, 1,900 times a second for one case, which took 5% of a rank's core. A stream that is read twice within 20 ms now rests for 20 ms. In a trial by itself, that took a step from 36 to 34 ms. A stream that has lately filled half its pipe never rests, or a burst would stall the rank.

## Whole runs

Seconds from the launch until the files are back, with four ranks, in three alternating runs. "Now" also has the changes to [saves, pages](what-workers-cost.md), [starts](starts-and-ends.md), pinning and steering. Every run under Ebbtide gave the same fields, before and now.

| | `mpirun` | before | now | median, over `mpirun` | target |
| --- | --- | --- | --- | --- | --- |
| OpenFOAM's `damBreak` | 7.0, 7.6, 7.0 | 13.3, 11.8, 11.9 | 16.9, 9.3, 9.7 | 1.68 to **1.38** | 1.07 |
| Its cavity with 2,800 files | 2.6, 2.7, 2.4 | 12.2, 12.3, 12.9 | 9.2, 8.9, 6.5 | 4.7 to **3.4** | |
| CloverLeaf, 1920² | 14.1, 11.7, 13.9 | 15.7, 13.1, 15.0 | 11.6, 13.3, 13.4 | 1.08 to 0.96 | 1.00 |
| LAMMPS | 15.9, 16.2, 15.8 | 18.5, 19.0, 19.7 | 19.3, 20.1, 20.3 | 1.19 to **1.27** | 1.00 |
| Quantum ESPRESSO | 13.2, 14.1, 12.7 | 17.9, 17.4, 17.6 | 17.6, 16.2, 15.5 | 1.33 to **1.22** | 1.00 |

These runs are short, so the second for start and end, and the second for the first save, are a tenth or more of them. The controller and the client also had no other CPUs. We could not explain LAMMPS: two later pairs gave 1.00 and 1.05, and its slowest rank computed
from 9.7 to 14.0 s in runs with the same settings. It needs a quiet host.

## Writes to `/dev/null`

A later profile of `damBreak` showed all four tracers busy, though only rank 0 writes files in each step. The other ranks print their log to `/dev/null`, and flush it 17 times a step. With cold caches each stop took 0.15 ms.

| option | verdict |
| --- | --- |
| The tracer returns early for that name | The stop itself would remain, which is a third of the cost. Not built. |
| A marked `write` that passes the filter | Another thread could put a file on the descriptor between the check and the call. |
| **The message library checks the descriptor, and makes no call** | Chosen. A write that is never made cannot race. The check is a seek, an `fstat` that passes the filter, and a read of no bytes, which tells the descriptor's mode. |

By itself that took the tracers from 7.8 to 4.1 s of processor time, and a run of 25 s from 1.45 to 1.27 times `mpirun`'s. C's `stdio` does not call the wrapper, and without namespaces the `fstat` still stops.

## Runs of a minute

For LAMMPS and Quantum ESPRESSO, most of the loss in the short runs above was the start, the first save and noise. These are all the runs, on four CPUs of a busy Xeon VM that also ran the controller and the client.
Each solver's own clock is in brackets, so the rest is its start and end.

| seconds | `mpirun` | Ebbtide | over `mpirun` |
| --- | --- | --- | --- |
| LAMMPS | 102.1 (101.4) | 106.6 (104.8) | 1.04 |
| Quantum ESPRESSO | 62.6 (62.0) | 62.2 (61.0) | 0.99 |
| OpenFOAM | 62.9 (62), 67.0 (66), 62.1 (61) | 80.8 (70), 75.8 (73), 75.3 (73) | 1.28, 1.13, 1.21 |
| CloverLeaf, which writes 550 MiB of text | 76.0 (69.4), 65.2 (58.8) | 88.0 (75.1), 83.5 (73.6) | 1.16, 1.28 |

OpenFOAM's first run probably includes a rebuild of the message library.

**CloverLeaf's loss is all in writing.** GNU Fortran writes formatted files in pieces of 8 KiB, and each stops twice. A run of 100 steps took 46.0 s against 35.5, with 34 s of processor time in the tracers.
With `GFORTRAN_FORMATTED_BUFFER_SIZE=262144` it took **36.6**, with 3 s. That is not the default, since a log that is never flushed would lag by 256 KiB, and lose as much when its job is cancelled.
The cure would be to let a file's later appends pass, as a repeated `stat` does. That was [built later](appends-without-a-stop.md), and showed the pieces to be 4 KiB.

OpenFOAM's loss is real. In a step of 55 ms, rank 0's nine file calls take 4.8 ms in its tracer, of which three fifths are the interpreter. By the next table, its 522 sums take 1.8 ms more than under `mpirun`.

| four ranks, µs | Open MPI: `mpirun`, Ebbtide | MPICH: `mpiexec`, Ebbtide |
| --- | --- | --- |
| A sum of one number | 1.4, 4.8 | 1.2, 3.2 |
| A halo of 1 KiB | 2.9, 4.8 | 3.9, 4.6 |
| A halo of 32 KiB | 28, 27 | 29, 21 |
| All to all, 512 KiB | 630, 850 | 640, 670 |

We took the first row for false sharing, since the processor fetches cache lines in pairs. A reader that shows its ring's tail only every 8 KiB took MPICH's sum to 3.0, and moving the core's clock away from the writers' lines to 2.8.
Both were dropped: they would gain OpenFOAM under half a percent, and touch the rule that wakes a writer. The rest is spread over the two misses of a send, the clocks and the lock, with no part above a sixth.

## Left

| idea | why not |
| --- | --- |
| Count the storing of files in a save's cost | It lengthened the gap from 12 to 32 s in a trial. The gap is now 30 s anyway, and a longer one only brings more files. |
| Let seeks pass | The C library seeks by itself, unseen by a wrapper, and a filter cannot tell whether a descriptor is open to write. |
| A tracer in C | Three fifths of the tracer's time is the interpreter, spread over some sixty checks. It is the only way to bring the other calls near 21 or 42 µs, and would mean writing the rules for files twice. |
