# Short collectives, and long messages

## The problem

MPICH sums a few numbers by recursive doubling, so each of n ranks waits log2(n) times. On shared cores each wait is a switch, and the rate of waits decides whether a job may share at all.
The limit for 32 ranks on four cores is eight switches, or about 16 µs. It took 150. A job's bits must stay MPICH's, on any placement.

## Options

| | outcome |
| --- | --- |
| Another of MPICH's algorithms | Its tree took 119 µs, and has other bits. |
| Routes that follow the placement | Ranks can move in the middle of a collective, so they could not agree on one. |
| Groups whose leaders add, in MPICH's order | The trial took 58 µs, for sums on `MPI_COMM_WORLD`. But MPICH's ranks do not all get the same bits: a maximum of zeros or NaNs depends on the side that a rank is on. |
| `MPI_Gatherv` and `MPI_Scatterv`, which are flat | It needs no tags of our own, but one root would send every message. Not built. |
| **Gather all operands in groups, and let each rank combine them as it would have** | Any predefined type and operation, on any communicator, by MPI's own `MPI_Reduce_local`. It suits only 4 KiB of operands in all. |

A test compares every rank's bits with MPICH's, for 2 to 18 ranks, with threads and on subsets. They also agreed for 21, 33 and 70 ranks, and under MPICH 4.3. The choice of order is the same in the sources of 4.0, 4.3 and 5.0, and any later version keeps its own collectives.
Open MPI's order depends on sizes and on its version, so it keeps them too. So do the jobs of earlier releases, whose ranks may still hold an older library.

## Speed

Medians of three alternating runs, in µs, on four pinned cores of a busy VM. A cell is before, and then after.

| ranks, machines | one double | eight doubles | barrier |
| --- | --- | --- | --- |
| 3, 1 | 2.2, 1.3 | 3.1, 1.5 | 2.0, 1.3 |
| 4, 1 | 1.7, 1.8 | 3.1, 2.2 | 1.4, 1.6 |
| 4, 2 | 14, 13 | 22, 13 | 18, 12 |
| 8, 1 | 13, 10 | 27, 13 | 13, 9.5 |
| 8, 2 | 37, 21 | 70, 24 | 49, 20 |
| 12, 3 | 58, 35 | 127, 40 | 112, 34 |
| 32, 1 | 154, 67 | 156, 72 | 148, 60 |
| 32, 2 | 269, 88 | 266, 100 | 375, 82 |

OpenFOAM's `icoFoam`, with 8 ranks of 800 cells on the same four cores, took 3.5 s against 3.6 on one machine, and 5.8 against 7.5 on two. That includes [the changes to waits](waiting-on-shared-cores.md). Its residuals were the same.

**Four ranks on cores of their own gain nothing for one number,** and `mpiexec` takes 0.9 µs. We had expected one round, in which all tell all, to halve it. That took 2.1 µs on one machine and 21 on two, since a
sender's three messages leave one after another. So four ranks still make two rounds. A round is probably three cache lines that cross between cores.

## Long collectives: stores past the caches lost

A trial had made `transpose` faster, from 1.26 to 1.06 of `mpiexec`'s time, by storing every long message of a collective past the caches. That did not repeat here: six alternating runs took
2.33 s without it, 2.31 with it, and 2.26 under `mpiexec`, in the median. With the result read afterwards, a broadcast of 1 or 4 MiB took 1.7 times as long, and a sum of 4 MiB 1.5 times. It was left out.

## Long messages between machines

The cipher runs at 3.9 GB/s with OpenSSL 3.0, and plain TCP at 4 to 5. One core does both in turn, so the limit is about 2.3 GB/s one way, and 1.3 when two ranks swap.
A message that fits one record is sealed, sent and opened strictly in turn, which bounds it at about 1.3.

| GB/s on loopback, medians | 64 KiB one way | 4 MiB one way | a swap of 512 KiB |
| --- | --- | --- | --- |
| `mpiexec`, not encrypted, in one or two runs | 2.9 | 4.7 | 5.1 |
| Before, in seven runs | 1.26 | 2.0 | 1.05 |
| **A message's last 128 KiB in records of 32 KiB** | 1.39 | 2.3 | 1.09 |
| All records of 16 KiB, in three | 1.44 | 1.6 | 1.0 |
| As chosen, with OpenSSL 3.6, in three | 2.35 | 3.2 | 2.3 |

The gain of a tenth is within the noise of single runs. It costs system calls, so shared cores keep whole records. **The gap to `mpiexec` stays, and is the cipher's.** In OpenSSL 3.0, ChaCha20 ran at 4.2 GB/s and OCB at 6.1, but a newer
OpenSSL is faster with the cipher that we have. A second implementation of our own choosing would save under 0.01 of LAMMPS's time on two machines, where the cipher takes 0.011.

## As built for 0.6.0: short collectives

Under MPICH 4.1 to 5.0, the library itself makes `MPI_Barrier`, and `MPI_Allreduce` of a predefined type and operation, for up to 256 ranks whose
operands take 4 KiB together. Most ranks then wait once, and not in each of log2(n) rounds. Every rank gets the bits that MPICH would give it.

Set `MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM=auto`, or any other of MPICH's variables for collectives, to leave them to MPICH. A job needs that if only some of its ranks reach MPI
through the dynamic loader's usual search, as when a C program is coupled to one that calls MPI through `dlsym` or its standard ABI. Otherwise it ends as deadlocked.
