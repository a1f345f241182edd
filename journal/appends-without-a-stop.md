# Appends without a stop

CloverLeaf took 1.16 to 1.28 times as long as under `mpiexec`. `strace` shows why: GNU Fortran writes its 550 MiB of text in pieces of 4 KiB, which is 140,000 calls, and [each stopped twice](traced-file-calls.md).
The limit is the bare call, under 3 µs. A stop costs 21 µs even if the tracer does nothing.

## What a write needs

The tracer checks that the file is the job's, keeps the old size and any old bytes, and hears whether the disk was full. For a write at the file's end, the first two come out the same until the next boundary.
The journal already has a way to say so: a shared map is told as a write of all bytes from some offset on. So the journal did not change, and nor did any stored format.

| option | verdict |
| --- | --- |
| A larger Fortran buffer | It covers one language, and unflushed logs lag. |
| A shorter path in the tracer | Two stops remain, since the result must be heard: 42 µs at best, and several times that with cold caches. Not built. |
| A second filter that lets one descriptor pass | Filters can only be added, and the strictest wins. |
| The tracer lends a duplicate descriptor, and closes it at a boundary | Closing it would drop the process's POSIX locks. |
| A flag that the library checks, and the tracer clears | A thread that is frozen between the check and the call would append unrecorded, and a rollback would keep those bytes. |
| **A lease, with a gate that the kernel checks** | Chosen. The call is a `pwritev2` whose second piece is empty. The tracer makes that length negative, and the kernel then refuses the call before it writes anything. |

## Why it is safe

| hazard | rule |
| --- | --- |
| A save or a move | A thread loses its leases at any stop but a `write`, and a freeze stops every thread. A Python job's state can be saved with no freeze, so it gets none. |
| A seek, a new flag, a signal handler | Each is such a stop. |
| The descriptor now means another file | The library compares the device, inode and position before each call. Another thread could still swap it in the next instructions, as it always could while the tracer decided. |
| Another thread or process uses the file | Its call waits until the holder has stopped. The holder gets no more leases, or the two would interrupt each other at each write. |
| A child inherits the memory | A lease names its thread. |
| A full disk | A failed write is made again through the tracer. `EFBIG` is not, since it sends a signal. |
| A paused rank of an older attempt | It writes to its own tree, which the newer one reads only by checksum. |
| Ranks of older releases | Their library never asks. |

Our first test of the gate froze a tight loop 30 times, and passed with the gate taken out. The window is a few instructions, and freezes land in system calls. The test's program now lingers in that window, and fails without the gate.

An independent tester (a model) then ran programs in C, Fortran and Python through 141 moves and 51 rollbacks, and every file equalled `mpiexec`'s. Amid their appends they sought back and truncated through other descriptors,
reused numbers, forked, ran threads, renamed and removed their files, and shared one between ranks. A suspension, and a `put` over the open file, also left the right bytes. A quota was not tried.

## What it gains

Microseconds a call, as the mean of 10,000 from C, in two runs on a busy Xeon VM with ext4:

| | untraced | before | now |
| --- | --- | --- | --- |
| `write` of 4 KiB | 2.7, 2.8 | 160, 170 | **3.2, 3.7** |
| `write` of 20 bytes | 0.3, 0.4 | 163, 169 | **1.3, 1.4** |
| The same, with a seek after each | 0.4 | 165, 209 | 192, 226 |
| `fwrite` of 4 KiB | 2.1, 2.2 | 163, 192 | 139, 187 |

Whole runs of `python -m benchmarks.programs.timing`, in seconds under Ebbtide and under `mpiexec`. The four benchmarks of a column ran at once, each on four cores of an otherwise idle 32-core AMD EPYC VM.
The hypervisor took about 2.5% in the first two columns, and `mpiexec` itself moved by a third. Every output and file was right.

| | first | second | third |
| --- | --- | --- | --- |
| CloverLeaf, before | 90.1 / 73.3 = 1.23 | 80.3 / 73.5 = 1.09 | 63.8 / 53.4 = 1.20 |
| CloverLeaf, now | 79.4 / 70.4 = 1.13 | 67.8 / 73.9 = 0.92 | 63.3 / 54.2 = 1.17 |
| OpenFOAM, before | 83.8 / 71.2 = 1.18 | 78.1 / 70.7 = 1.10 | 63.0 / 53.6 = 1.18 |
| OpenFOAM, now | 86.2 / 72.4 = 1.19 | 74.5 / 70.3 = 1.06 | 63.2 / 52.2 = 1.21 |

Outside CloverLeaf's own clock, which leaves out one of its two dumps, a run took 9.8 to 16.7 s before and 8.1 to 10.1 now, against 6.3 to 8.9 under `mpiexec`. We cannot explain why its clock showed 7 s more than `mpiexec`'s in two runs, and 7 s less in the other.
Alone on four CPUs of the busy Xeon VM, where it had taken 1.16 and 1.28, it now took 70.9 / 73.3 = 0.97, 74.4 / 73.6 = 1.01 and 71.0 / 70.4 = 1.01.
In a profile of 200 steps there, the tracers took 0.3% of the four cores, and the run 55.4 s against 55.2. Of those, 3.3 s came after the ranks had ended, for storing the files and bringing them back.

## What stands in the way

**Some writes still stop.** C's `stdio` calls no wrapper. Without namespaces, and behind a wall, no marked call passes. And a network file system gets no leases: as far as we know, NFS reports a failed write-back once, at some later write, so a retry could succeed and hide a hole.
The library would have to report that error, with no save falling in between. We had no such file system to try that on.

**OpenFOAM gains nothing,** since it writes each file once. In each step of 65 ms, rank 0 makes a folder and two files, and looks for four names that are missing. These are shares of that rank's core, from `perf` over 38 s on the busy Xeon. The other ranks wait for it.

| | share |
| --- | --- |
| The tracer | 9.6% |
| The worker's loop, which also passes on the rank's output | 2.0% |
| Saves | about 2% |

By `py-spy`, half of the tracer's time is the journal, and two thirds of that is the kernel's making of two inodes for each new name. This ext4 has no journal of its own, so it passes over each inode that was lately freed. A sixth goes on resolving paths.

A new name cannot pass as an append does. It needs the fence's verdict on its path, and its record must be there before the call, where other workers see it. [A folder with no records](traced-file-calls.md#the-journal) would hide a cleaner's removals.
Letting the four lookups pass would gain about 2%, by their number and cost. It needs the tracer to vouch for each new folder, and was not built.
