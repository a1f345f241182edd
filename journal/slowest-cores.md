# What a talkative job loses on a machine of its own

## The problem

On twelve real machines, `groundwater` took 1.36 times its baseline with eight cores to itself, and `aquifer` 1.42. [An earlier entry](cold-caches.md) had blamed cold caches. We wanted the loss in parts.

Runs in turn could not give that. On a VM of 32 AMD EPYC cores that ran nothing else, two runs of 30 s put `groundwater` at 1.57 and 1.29 times `mpiexec`'s time, and `aquifer` at 1.10 and 0.91. So one job of
64 blocks changed its own affinity, spin and time slice at each iteration of about 0.5 s. In one of the modes, one block a core did all eight tiles, which stands for `mpiexec`. Each figure is a run's median of 6 to 12 ratios to that mode.

## The roofline

| `groundwater`, pinned, three runs | one block a core | eight | eight, with a bare yield for each call |
| --- | --- | --- | --- |
| time | 1 | 1.14, 1.11, 1.22 | 0.99, 1.05, 1.05 |
| the mean core's computing | 0.79, 0.71, 0.74 | 0.81, 0.71, 0.74 | 0.84, 0.72, 0.77 |
| the slowest core's | 0.93, 0.93, 0.94 | 0.96, 0.97, 1.03 | 0.98, 1.04, 1.03 |

**Eight blocks compute hardly longer than one.** The slowest core needs a fifth to two fifths longer than the mean, for equal work, and `mpiexec` waits for it too. A job that could even that out would take 0.75.

Timers round each call split a step of 27.5 ms, on four cores of a busy Intel Xeon VM:

| part | ms |
| --- | --- |
| the mean core's computing | 21.7 |
| waiting for the slowest core of each phase | 2.8 |
| eight blocks' calls and switches | 1.6 |
| two reductions, from the last offer to the first answer on the last core | 1.1, though the median core has its answer after 0.12 |

One block's calls take 17 µs for two `Irecv`, 11 for two `Isend`, 48 for their waits and 47 for each `allreduce`, with the switches. So free calls would gain 6%, and a free tree 4%.
A copy every 30 s costs 1%, and the first checkpoint 1.5 s. `aquifer` waits only about 15 times a second, so we did not find its loss on real machines here.

## Options for the waits

| | `groundwater`, mean of four runs | `antenna` | `seismic` |
| --- | --- | --- | --- |
| a block computes between waits for about | 0.7 ms | 6 ms | 8 ms |
| pinned, slices of 6 ms | 1.16 | 1.12 | 1.22 |
| pinned, slices of 100 ms | 1.13 | 1.04 | 1.06 |
| on any of the job's cores, with a spin of 12 µs | 1.12 | 0.90 | 0.81 |
| 100 µs | 1.17 | 0.83 | 0.73 |
| 300 µs | 1.23 | 0.91 | 0.70 |
| 1 ms | 1.19 | 0.93 | 0.76 |

[Pooling a job's cores](pooled-cores.md) evens them out where spells are long. At 0.7 ms, sleeps and moves cost what it gains, and `krylov`, at 0.1 ms, took 1.7 times as long as pinned. A first, smaller sweep had favoured
300 µs for `groundwater`, which was noise.

| idea | outcome |
| --- | --- |
| Pinned ranks sleep at once | Switches fell from 220 a step to 4, and `groundwater` took 1.24 to 1.31 for 1.11 to 1.22. The wasted switches are on cores that wait anyway. |
| `SCHED_BATCH`, so that a woken rank lets the relay finish | No gain pooled, and 1.32 to 1.40 pinned. |
| Slices of 100 ms for short spells | 3% better on average, but in only four pairs of seven. Left, since each yield may then give a stranger 100 ms. |
| Huge pages for the interpreter's objects | One profile showed Python's share falling from 13 to 9%, but timers put the calls only 6% lower and the step 1%. Not worth 10 MiB a rank. |
| All of `Irecv`, `Wait` and `allreduce` in C | It could gain about 3%, for more C. Not built. |

So `groundwater` stays at 1.1 to 1.2, and `krylov` misses 1.5. What helps both is fewer blocks a core. [A later entry](roaming-blocks.md) evens the cores out without sleeping.

## Long messages

`transpose` spent a third of its time in `Alltoall`, whose parts of 4 MiB pass through a ring of 512 KiB. One copy would need the peer's pid or a pipe for each pair, which drains would have to know. We tried cheaper
copies first, again by turns within one job of 8 ranks. Cells are its time over that with `memcpy`.

| the writer's copy | the reader's | AMD EPYC, two runs | Intel Xeon, 4 ranks, busy |
| --- | --- | --- | --- |
| non-temporal stores | `memcpy` | 0.97, 0.94 | 1.01 |
| `memcpy` | non-temporal stores | 1.03, 1.01 | 0.96 |
| **non-temporal stores** | **non-temporal stores** | **0.91, 0.88** | 0.99 |
| `rep movsb` | `rep movsb` | 1.03, 1.02 | 1.01 |
| a loop with `prefetchw` | the same | 1.01, 1.02 | 0.99 |
| `memcpy`, in records of 128 KiB | `memcpy` | 1.00, 0.99 | 0.98 |

We had expected the reader's side to matter, since its destination is cold. It pays only together with the writer's. Our reading, for want of counters in a VM: the writer must first take each line of the ring from the reader's
cache, which is slow between chiplets. The last 512 KiB of a message still go through the caches, so halos are as they were.

### Only in exchanges with many

We first did so for every long message. A ping-pong of 4 MiB, which fits in the last cache, then fell from 7.7 GB/s to 4.3 and 2.4 on the Xeon, where MPICH has 6.4. So a rank now does it only while it has unsent bytes for
three or more others, as in a Python job's `Alltoall`. An MPI that exchanges long parts pair by pair gets the plain copies, so the manual gives the earlier commit's figure for the unchanged `transpose`.
The runs below had the first rule, and `transpose` has not been timed with this one.

## The pause of a resize

A growth from 96 to 120 workers, on the quiet VM, in ms. All four moves came before or with the job's first checkpoint.

| stage | four moves | one mover, on a busy Xeon |
| --- | --- | --- |
| drain and capture | 50 to 92 | 13 to 23, of which 5 to 14 find the pages |
| until the last image has arrived | 105 to 154 | 37 to 48: 20 hash pages, 4 get fresh ones, 4 copy, and the rest sends |
| until the last rank runs | 45 to 85 | 42, of which 27 are the tracer's own |

No one part is the 30 to 110 ms that the target needs. The mover's buffer now gets its pages before the pause, which takes those 4 ms out. Two changes could do the rest, and neither is built: watching a mover's writes from `Prepare` on,
which would spare the hashing, and making its namespaces ahead.

## Before and after

The two commits took turns on 32-core VMs. Between them came pooling, the stores past the caches, and the mover's buffer. Cells are each run's iterating time over `mpiexec`'s.

| | 9ace5b2b | 92cf08a9 |
| --- | --- | --- |
| `groundwater` | 1.07, 1.40, and one run that we cut off after 120 s | 1.45, 1.41, 1.29 |
| `seismic` | 1.28, 0.99, 0.92 | 0.79, 0.69, 0.80 |
| `krylov`, unchanged | 0.65, 1.36, 1.77 | 1.06, 1.40, 0.97 |
| `krylov`, eight blocks a core | 1.49, 2.67, 3.94 | 3.39, 3.91, 2.77 |
| `transpose`, unchanged | 1.16, 1.13, 1.11; 1.46, 1.19, 1.05 | 1.24, 1.06, 1.14; 1.12, 1.08, 1.06 |
| `transpose`, a Python job | 1.21, 1.17, 1.18; 1.32, 1.15, 0.94 | 1.08, 1.09, 1.08; 1.21, 1.19, 1.09 |
| the pause of a growth to 120 workers, ms | 343, 246, 234 | 245, 217, 234 |

Only `seismic`'s gain lies outside the earlier range. `mpiexec`'s own `krylov` took from 0.74 to 1.94 s an iteration, so the evidence for the stores is the turns within one job.
Whole runs of `groundwater` lose more than those turns show. Their first checkpoint explains about 0.05 of that, and the rest is not explained: the turns' reference also runs under the runtime.

Across two hosts, `mpiexec` hung in all six trials in which three such benchmarks shared a VM, and in none that ran alone. We did not find out why.
