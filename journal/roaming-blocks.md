# Talkative blocks move themselves to idle cores

Roaming has been deleted, since it doubled the time of jobs with few blocks a core. [Waiting on shared cores](waiting-on-shared-cores.md) describes the waits of today.

## The problem

`groundwater` reduces every millisecond or two, and took 1.26 to 1.41 of `mpiexec`'s time on cores of its own. [Its calls and switches](slowest-cores.md) cost a tenth, and little of that can be had back:
the interpreter took 11% of its cores' time, against 3% under `mpiexec`, since each block's comes back from memory. But a rented machine's cores are uneven, so `mpiexec` itself waits for a quarter of its time.
Eight blocks a core can even that out. [Pooling](pooled-cores.md) does not at this pace, because the kernel moves work only to a core that sleeps, and the sleeps cost what the moves gain.

## The choice

Blocks stay pinned and go on polling, and each moves itself (`fabric/c/roaming.c`). No rank could move another, since it does not know the other's pid.

- Ranks that have polled in vain for 0.1 ms mark their CPU as idle, in the machine's segment.
- A block is *late* if its message came while a neighbour had the CPU. Before it computes, it takes a mark and pins itself there. A message from that very neighbour does not count, or a chain of blocks would move at each link.
- It stays, so a slow core keeps fewer blocks. A move takes 45 to 150 µs, and 64 blocks of `groundwater` make about 15 in a step.
- A reduction's answer then goes straight to each block of the machine. Otherwise a worker's first block could hold it for the others while a visitor has its core. By itself this changed nothing.
- A worker lets its blocks roam if they compute for under 3 ms between waits, and wait at least 8 times in an iteration. It opens only a whole core, and only to its own job.
- It pins them at home again in each hold, when it gives up the core, and every 5 s. That one rule collects threads that a visitor has started, and a block that moved just as roaming ended.

The marks hold no times, since a restored rank's clock is its own. The new fields lie in the segment's padding, and zeros mean no roaming, so the format keeps its version.
Programs and calls of mpi4py do not roam: the library cannot tell there whether a rank is about to compute, or to pass a message on.

## Measurements

All are from eight cores of a 32-core AMD EPYC VM that ran nothing else, with 64 blocks. Each cell has three runs.

First, one job changed its rule at each iteration of about 0.4 s. Figures are medians of six ratios to an iteration in which one block a core did all the work.

| | `groundwater` | `krylov` |
| --- | --- | --- |
| pinned | 1.17, 1.25, 1.21 | 2.20, 1.95, 2.14 |
| and answers go straight to each block | 1.18, 1.18, 1.16 | 2.20, 1.88, 2.21 |
| and roaming, to cores idle for 0.05 ms | 1.02, 1.06, 1.07 | 2.19, 1.92, 2.00 |
| the same, for 0.3 ms | 1.18, 1.05, 1.10 | 2.10, 1.83, 1.95 |

Then a real `mpiexec`, a cluster without roaming and one with it were alive at once, and took turns on the cores. A turn was 40 steps of `groundwater` or 128 of `krylov`. Figures are medians of 14 and 8 ratios
to `mpiexec`'s turn, so they leave out checkpoints and the start. Both clusters gave the same bits in every turn.

| | `groundwater` | `krylov` |
| --- | --- | --- |
| before | 1.24, 1.28, 1.27 | 2.08, 1.93, 1.99 |
| roaming | 1.12, 1.14, 1.15 | 2.16, 1.70, 1.93 |
| its upper quartile | 1.23, 1.26, 1.24 | 3.13, 2.14, 2.01 |

So `groundwater` gains 12%, and **still misses 1.10.** `krylov` gains nothing that shows, and misses 1.5. Where cores are even, there is little to gain.

## The heap's last page

One of `groundwater`'s five arrays lay in the padding at the heap's end, and so in small pages. A rank now completes that huge page if a quarter of it is in use, for up to 1.5 MiB more in each checkpoint.
To see so small a gain on a busy host, every fourth block of one job changed half way, and we compared its processor time with its neighbours'. That is one run, and the tables above do not have this change.

| what changed | processor time |
| --- | --- |
| nothing | 0.99 |
| huge pages to the heap's end | 0.97 |
| the halo went straight to the C, with no `Request`; a bound on moving `Irecv` and `Wait` there, which is not built | 0.96 |

## Whole runs

`python -m benchmarks.solvers.fleet groundwater --minutes 0.3 --runs 1` ran on two commits in turn, with the whole cluster on the job's eight cores. `mpiexec` took only 16 to 21 s, so the start and the first checkpoint weigh much.
The ranges overlap, so the evidence for the gain is the turns above. The estimate of the fixed-size time is often too high, before and after.

| over `mpiexec`'s time | 8cd4e04a | 2cacbb57, with both changes |
| --- | --- | --- |
| iterating | 1.74, 1.49, 1.33 | 1.31, 1.43, 1.10 |
| with the start and end | 1.91, 1.62, 1.46 | 1.46, 1.57, 1.22 |
| the estimate | 1.40, 1.18, 1.06 | 1.12, 1.15, 0.90 |

## Wrong guesses

We expected much from a reduction in shared memory, in which the last block to arrive combines. A log of every yield showed the tree's hops taking 20 to 60 µs in all, since the other cores are polling by then.
The same log showed a phase of `krylov`, five calls of NumPy and a reduction, taking a block 55 µs. That is its cold interpreter, which no schedule cures.
