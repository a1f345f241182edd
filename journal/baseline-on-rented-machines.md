# Why baselines were too low on rented machines

Its corrections for neighbours, sizes and slow machines were replaced: see [the baseline on shared cores](baseline-on-shared-cores.md).

## The problem

On twelve rented VMs, the fleet's baselines were 0.79 to 0.97 of `mpiexec`'s times. Jobs that were ahead took themselves for late, and claimed all their cores.

No record of that run's timings was left. So the causes were sought in two ways. The fleet's solvers ran on four cores of a busy Intel VM, with the model's input recorded and `mpiexec`'s ranks timed.
And the real model was fed made-up timings of a pool like the rented one: machines that differ by 15%, wander by 12% and have cores that differ by 12%, with neighbours that cost 5%.
That gave 0.81 to 1.03 for a spread job, with no fitting. **The changes were not tried on uneven real cores,** since this VM's differ by 2%.

| suspect | finding |
| --- | --- |
| Small blocks compute faster | No. Pinned, they used 0.98 to 1.11 of the MPI ranks' processor time. |
| MPI's start and its messages | No. The start is counted, at 0.5 to 0.8 s on both sides. Messages and waits were 7 to 13% for the two solvers that talk most, and the clock had 6 to 8. |
| The doubt | 1 to 2% more, but it is not in the baseline. |
| **Floating hides the slowest core** | -12% with cores that differ by 12%. `mpiexec` waits for it, while a floating rank's time is a mean over all cores. |
| **Stolen time** | Processor time leaves out what the host takes. Here that was 0.1% in some minutes, 3.6% over five, and once 26% for 25 s. |
| **The correction for neighbours** | It took off every slowdown of the probe, and added no speed-up. So a job that began on a fast machine, or in a fast minute, lost up to 14% for good. |
| **The test for a slow machine** | One slow core under the serial phase marked the whole machine, and nothing cleared it: up to -20%. |

## The slowest core

| option | judgment |
| --- | --- |
| Keep the wait that the job showed while it was pinned | It freezes the luck of eight iterations. A hot spot that moves would pass for slow cores. And ranks may float from the start. |
| Move the worker to each core in turn for the probe | It would queue behind a rank's time slice, with the job's messages. |
| **Note the CPU on which each probe happened to run** | Two samples of one round differ less if they are from one CPU. The difference is the cores' variance, free of the probe's own noise, which is larger. No change in the work can enter it. |

The baseline gains the expected maximum of the fixed-size workers' loads under that spread, less their plain maximum. So a job with a hot spot gains nothing.
It errs low on purpose: chance is taken off, a solver is taken to feel 0.9 of the probe's change, and a quarter of the gain is doubt. About three quarters of the wait come back.

With real ranks, and cores whose speed was imitated in both the solver and the probe (a spread of 0.15), it measured 0.125. The baseline over the mean processor time rose from 1.10 to 1.15.
Pinned it was 1.15, and `mpiexec` had 1.15 to 1.25. On this VM's real cores it measured 0, as it should.

## Stolen time

`/proc/stat` has a column for it, but only some kernels leave it out of a thread's clock, so on others it would count twice. The probe instead compares the wall with its own clock, in runs without a context switch.
That is just what the ranks' clocks miss. Run in a loop, it found 0.20 of a second for each one computed, where the truth was 0.35: a gap counts for at most 20 ms, so that a paused machine earns nothing.
At the workers' rate of sampling it was seen only in calm minutes, where it agreed with `/proc/stat` on 0.1%.

## Neighbours

The probe's rise is neighbours plus luck. Where luck is large, as measured between the job's machines and over its first minute, the estimate now leans on a usual cost of 5%. Where machines are alike it follows the probe as before.
The 5% is a guess, a little under half of what a full machine was once seen to cost.

Each speed takes the median of its last three readings, a reading leaves out interrupted samples, and the probe alone calls no machine slow before eight readings.

## Results on made-up timings

The baseline over `mpiexec`'s mean time on the pool: the median and range of twelve seeds.

| job | before | after |
| --- | --- | --- |
| floats, and only the cores differ | 0.88 | 0.97 |
| spread, and only the machines differ | 0.98 (0.80-1.10) | 0.97 (0.85-1.09) |
| spread, with all of it | 0.89 (0.81-1.03) | 0.98 (0.89-1.07) |
| the same, with neighbours that cost 0 and 12% | 0.87, 0.92 | 0.93, **1.04** |
| the same, with a probe that feels 0.7 and 1.4 of what the job does | 0.89, 0.92 | 0.95, **1.04** |
| shares one machine, with all of it | 0.81 (0.68-1.11) | 0.96 (0.79-1.23) |
| the same, over `mpiexec` on that machine | 0.83 (0.72-0.92) | 0.96 (0.91-1.02) |

A job on one machine is held to that machine, and not to the pool. The price of the rest is in bold: errors that used to offset each other can now leave the baseline a few percent high.

## A fault that hid lateness

We expected floating to lower every baseline. On even cores it **raised** them: `seismic` read +21%, and `oilfield` +11%.

Blocks that would share a core share a clock. When one takes a message from the future, that clock jumps, and leaves a gap that the others should fill. Each lost that chance with its first call, however short.
Ranks that float run out of turn, so the clock came to follow the wall. A replay's sleeps met the same fault, and counted up to double. Now a core keeps its last three gaps, and a rank sends from within one.

| the clock over the sum of the phases' slowest workers | pinned, before | floating, before | pinned | floating |
| --- | --- | --- | --- | --- |
| `oilfield` | 1.01 | 1.12 | 1.00 | 1.01 |
| `seismic` | 1.04 | 1.17 | 1.00 | 1.02 |

## Results on real cores

`benchmarks.baseline`, with three workers on four cores of that VM, and one run in each of four settings. The median size of the error was **9.4%,** which misses the target of 5%.

| solvers | runs | error: median (range) | remark |
| --- | --- | --- | --- |
| `tokamak`, `oilfield`, `shield` | 11 | +1% (-4 to +10) | |
| `seismic`, `groundwater` | 8 | **+14%** (+7 to +47) | Their small blocks compute more slowly than large ones, which no run under Ebbtide shows. The worst had a process streaming on each core. |
| `wildfire`, and the last of `shield` | 5 | **-26%** (-30 to -15) | Other work had come onto the same cores, and slowed `mpiexec` too. Waits for a core are not in the baseline. |

No late run looked on time. That is weak evidence: in runs of 10 to 40 s, the start alone makes most jobs late by either measure.

## The size of the job

Deleting the fit to the jumps at resizes was a mistake: blocks that slow down unfelt by the probe gave up to 27% of false slack. It is back, for what the probe leaves. A jump counts for less
as far as the probe moved with it, or the machines differ, since a resize is also a change of machines. A program has no jump to learn from, and keeps only the doubt.

## The audit's `on-a-core`

It failed 3 of 32 rounds of a program that never rests, by up to 3 ms. The worker closed the round's spans and then read the clocks, while the ranks ran on. And the kernel updates another process's clock only at
its ticks, so up to 4 ms of one round showed in the next. Now both readings lie within the round, and a lag is set against what the last round's spans had left over, up to a tick.
A tolerance in the audit would have been simpler, but would pass that much in every round. No call that we know of reads another process's clock exactly.

The first form of this forgave too much. A Python job's worker gives its core up between rounds, which counted as borrowing, so every round lost a tick: 40 ms of work were reported as 36, and 1 ms as none.
Its ranks stand still then, and their clocks are exact. So a lag is now forgiven only where ranks were running as their clocks were read.
