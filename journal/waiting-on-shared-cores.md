# Waiting on shared cores

## The problem

Most ranks now share full machines, so each poll is billed. [Ranks' overheads](where-the-bill-goes.md) were 0.05 of the bill. And a tester (a model) found two kinds of program that never gave a core back:

- Three ranks that waited for seven eighths of the time, in a loop of `MPI_Test`, held three cores. With `sched_yield` in the loop, up to 76% of their time passed for computing.
- A rank that polled its own window kept one core from the three that it waited for: 14.5 s, against 2.0 with a barrier.

All figures are from four CPUs of a busy 32-core AMD VM, with untraced ranks, and each job in a scheduling group of its own. *Overhead* is the ranks' processor time
in the library and in waits, over their computing. Repeats differ by about a tenth of it, while counts repeat to a few percent. `halo` computes for 0.5 to 1.5 ms and swaps 4 KiB with its neighbours.

## The limit

An exchange needs at most one sleep and one waking. With no polling at all, those cost 15 to 25 µs a wait here, most of it in the kernel and in cold caches. A message between machines adds 15 to 40 µs, for TCP on loopback and the cipher.

| job, with a spin of 100 µs | waits in a second of computing | limit on one machine | overhead, on one and on two |
| --- | --- | --- | --- |
| `ripple`, one of the bill's jobs by the clock | 14 | 0.0003 | 0.004, 0.006 |
| `groundwater` | 340 | 0.007 | 0.03, 0.06 |
| LAMMPS, `droplet` | 850 | 0.02 | 0.05, 0.09 |

**So our first guess was wrong: for jobs that seldom exchange, the library is not the 0.05.** For them it is under 0.01, so the rest lies elsewhere.

## What each change gains

Two jobs of eight ranks of `halo`, for 1,000 steps with six neighbours, unless stated.

| change | by itself |
| --- | --- |
| **Spin for 30 µs,** not 100 | LAMMPS's overhead is 0.038 with none, 0.038 with 15 µs, 0.042 with 40 and 0.052 with 100. `halo` with steps of 0.3 ms has 0.14, 0.13, 0.15 and 0.22. The work done in a second was the same in all. |
| **Wake a sleeper only for a message that it can use** | Sleeps fall from 11,700 to 8,000, and processor time in waits from 0.90 s to 0.71. On two machines, from 13,900 to 10,600. Nothing under Open MPI, which matches messages itself. |
| **Poll the sockets once for each yield or nap** | `epoll_wait` falls from 700,000 calls to 250,000. The time in waits fell by 0.1 to 0.3 s in 17. |
| [**Short collectives**](short-collectives.md), with two neighbours and two sums a step | Waits fall by a fifth. Overhead goes from 0.195 to 0.163 on two machines, and hardly changes on one. |
| **No `dladdr`** to find a call's library | About 15 ms of each LAMMPS rank's start. |
| Predict which waits are short, as a processor predicts branches, and spin only in those | Nothing: 0.045 and 0.050 against 0.051 and 0.052 for LAMMPS, and 0.15 and 0.23 against 0.22 for `halo`. On a full machine a wait's length depends on who else runs. Dropped. |

Together, in three alternating runs:

| | overhead before | after | for each exchange of a rank: sleeps; other switches; system calls |
| --- | --- | --- | --- |
| LAMMPS, one machine | 0.049 to 0.054 | 0.038 to 0.049 | |
| LAMMPS, two | 0.090 to 0.094 | 0.073 to 0.080 | |
| `halo` and one sum, one machine | 0.18 to 0.20 | 0.08 to 0.10 | 0.9 to 0.7; 9 to 2; 33 to 11 |
| The same, two | 0.27 to 0.33 | 0.19 to 0.21 | 0.9 to 0.9; 7 to 2; 80 to 24 |

A sleeper publishes two sets of senders in its box: those of which any wakes it, and those of which the last does. A message that MPI must answer, or that fills the ring, always wakes it. So does any over a link, since its sender
cannot see the box. A mistake here would cost only time, since a nap ends by itself within 0.1 s.

## A program's own loop of polls

Sleeping in `MPI_Test` is easy. The danger is a search that tests for "found" after each candidate: it looks the same, and would run hundreds of times slower.

| option (only the first and the last were built) | outcome |
| --- | --- |
| Only yield, as before | The core is never idle, so the controller sees a full machine. And a yield seldom reaches another job's scheduling group. |
| Compare the registers between two polls | A counter in the loop defeats it, and an interpreter's state is in its heap. |
| Sleep only once earlier loops have proved to be waits | A program's first wait would never sleep, and a repeated search would teach the wrong lesson ever more strongly. |
| Limit sleep to a multiple of the time awake | A search is then slower by that multiple for its whole length. |
| **Risk a bounded sleep, and judge the loop by its end** | A wait ends right after a message, and work ends by itself. |

A rank may sleep for a second in one loop; or for twice its longest proven wait, up to a tenth of its life. If the loop ends by itself, the rank stays awake in loops for a thousand times what it has slept.

| four ranks, of which three mostly wait: processor time, s | before | after |
| --- | --- | --- |
| `MPI_Wait` | 2.4 | 2.4 |
| A loop of `MPI_Test`; with `sched_yield` | 6.7; 6.7 | 2.4; 2.5 |
| In Python: `Testall`; `iprobe`; `test` with a yield | 6.6; 6.7; 6.6 | 2.6; 2.5; 2.5 |
| `MPI_Fetch_and_op` on the rank's own window, under Open MPI | 6.9 | 2.7 |
| A search of 100 rounds, in which all ranks work between their probes: wall time | 6.3 | **7.7 and 8.5** |

The last row is the price. The tester's program on one core now takes 1.93 s, against 1.91 with a barrier.

Three mistakes showed in tests. One long interrupt passed for the end of a loop, and barred sleep for minutes; a loop now outlasts one of a fiftieth of its sleep. A yield after every eighth poll cost a whole slice on a busy core, so the loop never lasted for the 32 polls that earn a sleep; a shared core now yields only after 40, and skips the program's own yields between tests.
And the rule that excuses a lone interrupt took 0.5 ms of work between two runs of polls for a wait; such a gap must now fit in what the loop has saved.

**Not covered:** a loop that takes over 2 µs between polls only yields, and counts as computing. One that reads another rank's window sleeps only while that rank is outside MPI.
A wait that outlasts the bound polls for the rest of its length. Under MPICH, a loop of atomics on the rank's own window counts as computing from then on, so it is never called a stall.

## Polling without yields

In newer kernels a yield forfeits the rest of the thread's slice, which is up to 20 ms here. And a rank that has yielded stays queued where it is, while one that sleeps may be woken on an idle CPU. So we expected yields to cost idle time. **They do not.**

Two jobs, each in its own control group, shared four CPUs of a busy Xeon VM under Linux 7.3. Cells are the share of the CPUs that went to computing, in two runs of 2 s.

| ranks of a job; spell; machines | yield for 30 µs, as now | poll for 30 µs with no yield | sleep at once |
| --- | --- | --- | --- |
| 6; 0.3 ms; 1 | 0.76, 0.76 | 0.73, 0.70 | 0.76, 0.72 |
| 4; 1 ms; 1 | 0.74, 0.75 | 0.76, 0.77 | 0.76, 0.78 |
| 6; 5 ms; 1 | 0.89, 0.90 | 0.89, 0.89 | 0.89, 0.91 |
| 6; 5 ms; 3 | 0.90, 0.90 | 0.89, 0.89 | 0.90, 0.91 |

So the yields stay. Jobs of unequal weights were not tried. Over three machines, all that is neither computing nor idle, with TCP and the cipher, is 0.023 of the CPUs at spells of 5 ms, and 0 to 0.013 at 30 ms.
The fleet's jobs that lend have spells of 50 ms or more.

## What is left is in the kernel

Traces of the scheduler showed a CPU idle *while a rank was queued on another* for 7% of all core time with LAMMPS, 4 to 8% with steps of 5 ms, and 8 to 15% with steps of 0.3 ms. That is more than the whole library costs.
Nearly all of it began when a CPU fell idle and did not pull the queued rank, and not at a waking. The four CPUs shared one scheduling domain with 28 that were busy with other work, which may be the cause; that was not tested.
A rank cannot mend it, since one that is queued cannot move itself.
