# Why blocks that share a core were slow, and what cured most of it

The fleet's solvers run eight or nine blocks a core, on the same tiles as their MPI ranks. Yet `groundwater` took 1.5 times as long as under `mpiexec`, and `seismic` 1.3.
[An earlier entry](small-messages.md) had blamed cold starts, and found no cure. There were three causes, and each needed its own.

## Measuring on a busy host

The host is a 32-core AMD EPYC VM with 1 MiB of L2 a core, on which a read from memory takes 180 ns, and other work changed a solver's speed by a factor of two within a minute.
So all contenders were alive at once on the same four cores, and **took turns an iteration at a time,** in random order. Iterations were cut to 50-400 ms. A figure is the
median of 10 to 20 ratios to `mpiexec`'s turn, and repeats differ by about 0.05. These ranks were untraced and took no checkpoints. The rig's own orders cost each block about 0.7 ms an iteration.

## The roofline

We replaced each wait by one `sched_yield`, and sent nothing. This flatters us, since such ranks never wait for a slower core.

| | before | no messages at all | one block of eight tiles a core |
| --- | --- | --- | --- |
| `groundwater` | 1.49-1.54 | 1.16-1.28 | 1.03 |
| `seismic` | 1.30 | 1.10 | 1.08 |
| `antenna` | not run | 1.26 | not run |
| `krylov` | 4.2-4.6 | 1.7-2.2 | 1.09 |

So half the loss was not in messages, and **`krylov` cannot reach its target of 1.5 on this host with a process for each block.** A tile's step pushes all else out of the caches. Under MPI the one
interpreter comes back from the last cache, but each of ours comes from memory. A step of `groundwater` spent 350 µs a block in `libpython`, against 50 a tile under MPI.

## What each change gained by itself

Each row is a pair from one run.

| change | `groundwater` | `seismic` | `antenna` | others |
| --- | --- | --- | --- | --- |
| Messages go round mpi4py and MPICH | 1.49 to 1.35; in another run 1.53 to 1.48 | | | `krylov` 4.6 to 3.8 |
| Plain calls in C | 1.35 to 1.32 | | | `krylov` 3.8 to 3.0 |
| A slice of 100 ms | none | 1.18 to 1.10 | 1.35 to 1.12 | `oilfield` 1.12 to 1.04, `burner` 1.08 to 1.02; none for the other three kinds |
| Huge pages for the heap, with that slice | 1.38 to 1.26 | 1.05 to 1.04 | 1.22 to 1.04 | 1 to 3% for heaps under 4 MiB |
| Our own `Alltoall` | | | | `transpose` on three cores 1.34 to 1.26; none at one block a core |
| An empty ring starts again | | none | none | none for `krylov`; kept, as a rank then touches little of its 512 KiB |

**Round MPI.** Our library already matches tags and keeps early messages, so a block's wire needed only a channel of its own. The catch is that a job's own MPI requests move only within MPI's calls. So a block's
wait calls MPI 64 times after MPI has done anything, and once after each nap. Otherwise it can nap for 50 ms at once, since a message wakes it.

**Plain calls.** We first put only the framing in C. The rest of the Python still cost 60 µs a step. Now C makes a call whole if it is plain, and else does nothing. If it has already
taken messages by then, as when one block offers an int among floats, it puts them back. So every error is still raised in one place. Open receives are still kept in Python, which with the calls' own frames is about a tenth of `krylov`'s time.
All this added about 500 lines of C.

**Slices.** The kernel's 3 ms made neighbours refill L2 again and again. `sched_setattr` needs no right for a longer one. But a yield forfeits the slice to any stranger, so the worker asks for only eight spells
of work, and at most 20 ms on shared cores. `SCHED_FIFO` gained `groundwater` and `seismic` nothing.

**Huge pages.** NumPy advises them from 4 MiB, which an MPI rank's eight tiles reach and a block's one does not. `glibc.malloc.hugetlb` gained as much as our code, but cost every small rank 3 to 7 MiB, which each
checkpoint would copy. The earlier trial had found no gain because it tried only `krylov`, whose arrays are small.

**Answers follow the placement.** With nine blocks a worker, block 8 held the answer for blocks 9 to 15 of the next core, while it queued behind blocks 0 to 7. Long slices would make that wait a whole step. An answer now goes to
one block of each machine, then of each worker. It names the blocks that it is due to, so stale knowledge costs only time. We built this first, by reasoning, and never timed it alone.

## Floating beats pinning

Alone on four cores, with a spin of 20 µs for ranks that float. The kernel evens out hot tiles and slow cores, which `mpiexec` cannot.

| | pinned | floating, kernel's slice | slice of 12 or 20 ms | `SCHED_RR` |
| --- | --- | --- | --- | --- |
| `oilfield` | 1.08 | 1.00 | 0.97 | 0.92 |
| `burner` | 1.09 | 0.88 | 0.82 | 0.78 |
| `seismic` | 1.03 | | | 0.91 |
| `antenna` | 1.07, 1.09 | | 1.03 | 1.03 |
| `groundwater` | 1.21, 1.30 | | 1.22 | 1.18 |

So a job's whole cores are now [pooled](pooled-cores.md).

## What failed, or was left

| idea | outcome |
| --- | --- |
| Sleep at once, and never yield | `groundwater` the same, `krylov` 4.3 against 3.6. Ranks switched only 15 to 25% more often than the fewest possible, so a direct hand-off has little to win. |
| Align arrays to 64 bytes | From 3% worse to 5% better on five solvers, and `mpiexec` gains alike. |
| Huge pages for the interpreter's own objects too | 3 to 7% with no messages, for over 10 MiB a rank. |
| A shorter boundary | A worker needs 2 ms between its last reply and its last order, and the job loses 5 to 6 ms an iteration. With one spare core it loses 10 to 15, since all workers wake on that core. |
| One copy for large messages | At one rank a core, `transpose` took 0.99 on four cores and 1.10 on three, and `stencil` 1.04. MPICH's one copy needs the peer's pid. Pipes with `vmsplice` would do without, but add a path that drains must know. |
| Faster links | OpenSSL 3.0 encrypts 4.5 GB/s here, and plain TCP carries 6. A sender does both, so the limit is about 2.6, and we had 1.8 to 2.4. AES-128 and ChaCha20 were no faster. OpenSSL 3.6 gave 2.7 to 3.8 against 1.6 to 1.8, so shipping a libcrypto would pay on links above 10 Gbit/s. |
| A program's small `Allreduce` | 2.2 µs against 0.8 on four cores. It is two rounds of messages, because its bits must not depend on the placement. Nothing was tried. |

## Whole jobs

[The manual](../docs/performance.md#real-solvers-beside-mpiexec) has today's figures, on four workers. These are the medians from before, on eight, so the two are not a pair. No quiet machine has compared them.

| | unchanged | 1 block a core | 8 blocks |
| --- | --- | --- | --- |
| `krylov` | 1.04 | 1.18 | 2.94 |
| `transpose` | 1.14 | 1.18 | 1.41 |
| `stencil` | 1.13 | 1.12 | 1.19 |
| `sweep` | 1.05 | 1.05 | 1.38 |

One run each of 0.5.0 and of today's code, with eight blocks on each of four cores, gave these seconds an iteration. `mpiexec`'s own are in brackets.

| | 0.5.0 | now |
| --- | --- | --- |
| `krylov` | 1.43 (0.41) | 1.42 (0.35) |
| `stencil` | 0.83 (1.29) | 1.03 (1.13) |
| `sweep` | 0.72 (0.58) | 0.68 (0.59) |

`sweep` loses as much on greenlets, while `pendulums`, the same solver with equal tiles on both sides, loses nothing. So we put its loss down to eight times as many calls of NumPy, on shorter arrays.

## Wrong guesses

We expected MPICH to be most of a call's cost. It was Python. Deadlocks then went unnamed: MPI's probe after a long nap was slow enough to pass for work, and so ended the wait. And the first
threshold for huge pages counted what `MPI_Init` allocates, so every rank passed it.
