# The baseline of a job that is spread, and has neighbours

Its corrections for neighbours, sizes and slow machines were replaced: see [the baseline on shared cores](baseline-on-shared-cores.md).

## The problem

The baseline estimate adds up the timings of the blocks that each worker of a fixed-size run would hold, and takes the slowest
such worker. With shared cores, those blocks run on several machines, beside other jobs, and on twice as many workers. In a trial of
that design on eight rented machines, six of seven estimates rose by 7 to 29%, and a job took 1.15 times its fixed-size run without
being called late. The doubt that overhead caused also ate the slack of jobs that were on time.

All real figures here are from six cores of a 32-vCPU AMD EPYC virtual machine whose other cores were busy, at load averages of 5 to 80.
The same `mpiexec` run took from 0.24 to 0.40 s an iteration within five minutes. **None is from several real machines.**

## What slows a block

Two cores ran blocks of four solvers of `benchmarks/solvers`, while four others changed what they did every 0.3 s. Times are over
those beside neighbours that spin.

| block | neighbours idle | neighbours compute in cache | neighbours run the stencil | one core's own wander, over 1.2 s |
| --- | --- | --- | --- | --- |
| stencil | 0.99 | 0.96 | 1.06 | 23% |
| boltzmann | 1.02 | 0.97 | 1.02 | 12% |
| sweep | 0.99 | 0.99 | 1.01 | 9% |
| krylov | 0.97 | 0.98 | 0.98 | 11% |

**Wrong guess: neighbours are the cause.** Only a memory-bound job beside another is slowed, and by less than a core wanders. (The guest
cannot see which vCPUs share a physical core, so that effect is part of the wander.) What matters is that the estimate takes a *maximum*:

- A spread job has blocks on its slowest machine, while `mpiexec` on one machine feels a typical one. That raises the estimate.
- `mpiexec` waits for its slowest core, which cost 12 to 32% over the mean of six. A widened job's fixed-size worker is a sum over several
  cores, which hides that wait. That lowers the estimate.

## A probe

Timings alone cannot tell a slow machine from heavy blocks. A fixed computation can. We recorded four minutes of the four solvers on six
cores, with candidate probes between their blocks. Each cell is the range, over the solvers, for six-core means over 24 s.

| probe | correlation with the blocks' time | slope: 1 is right |
| --- | --- | --- |
| one pass over 512 KiB that the blocks have evicted | 0.93-0.99 | 0.85-1.95 |
| four more passes, in cache | 0.97-0.99 | 0.58-0.90 |
| 40 NumPy calls on 4 KiB | 0.93-1.00 | 0.53-0.74 |
| 3,000 sines | 0.95-1.00 | 1.08-1.72 |
| **their sum, 0.11 ms** | 0.97-1.00 | 0.74-1.18 |

The sum is near enough to 1 that we did not learn a slope for each job. A worker whose blocks mostly sleep reports no probe, so replays
and the simulator are untouched.

## Designs, on the recorded timings

Different stretches of that recording stood for different machines, with a further 13% (one standard deviation) between machines.
The real gauge ran a job of fixed size 6 for 300 iterations, the first 8 on one machine, and the rest on 12 workers. The truth is the mean
over its machines of a fixed-size run on each. Each cell is the mean error and its 5th to 95th percentile, over 48 runs.

| design | 4 machines | 8 machines | 4 machines, a fifth of the cores' noise | 4 machines, not made to differ, four cores an iteration |
| --- | --- | --- | --- | --- |
| timings as they are, with slow machines found from them | -7% (-15 to +1) | -8% (-19 to +2) | -5% (-22 to +6) | -9% (-16 to -2) |
| total work, times the slowest worker's share in the first 8 iterations | -1% (-9 to +8) | -3% (-11 to +4) | -1% (-3 to +1) | 0% (-8 to +8) |
| machines' speeds from the probe | -7% (-12 to -2) | -8% (-13 to -3) | -1% (-3 to +2) | -11% (-17 to -5) |
| and each fixed-size worker given one real worker's probe | -2% (-8 to +4) | -4% (-10 to +1) | 0% (-3 to +3) | -4% (-11 to +3) |
| **and given one real worker's measured speed instead** | **0% (-3 to +2)** | **-2% (-5 to +2)** | **+1% (-1 to +3)** | -7% (-12 to -3) |

- The first row does not show the rise of the trial on rented machines. Once blocks have moved, the test for slow machines holds the others
  to the fastest, which errs low. Its worst single errors were +9% and -22%.
- The anchored share is unbiased, but freezes the luck of eight iterations for the whole run, and cannot follow a hot spot that moves.
- Single probes would add noise that the blocks do not have, on a machine whose cores are steady. The measured speed cannot, since only
  the part that all of a worker's blocks have in common is carried over.
- Carrying a worker's speed over went wrong where work changes unevenly: see [baseline-and-changing-work.md](baseline-and-changing-work.md).
- What remains is the last column: a worker that changes cores within an iteration has averaged their noise before anyone can see it.
  That errs towards ending early, so we left it.

These runs held a job to its mean machine. It is now the median, since one slow machine of four raised the mean by a fifth.
Against the same truth, which is a mean, the chosen row then reads 0% (-6 to +5), -2% (-7 to +4), +1% (-5 to +7) and -8% (-13 to -3).
The rejected rows were changes to the input of the gauge in a scratch script, and were never in the product.
A job whose fixed size needs n machines waits for the slowest of n. So of its m machines' differences it keeps the part log n / log m.

Two designs were not built. *Regressing block time on the number of busy neighbours* cannot work: the table above shows that the kind of
neighbour matters and the number does not, and on a full machine the number hardly varies. *Anchoring on the jump at each change of
placement* has the noise of the anchored share at every move, and adds them up.

## Neighbours that slow everything

If the probe slows on most of a job's machines, the blocks' slowdown is believed only up to 10% above each machine's first eight readings.
With no margin, the machines' own wander would count against the job whenever it went up, and never for it. So such a neighbour still
earns up to 10%, and one that was there before the job is not seen. The probe saw about two thirds of the stencil's slowdown beside stencils.

## Other processes on the core

The kernel counts how long a process waits for a core, but that includes the wait after each wake-up, and a worker that shares cores wakes
often. So the worker also measures how long it was off its core while blocks ran, and the smaller figure is taken out of its timings.
That replaced a doubt of up to 3%, or 0.8 of the overhead, which every job with overhead used to carry.

## Messages

The logical clock charged the network for each message that really crossed machines, so spreading a job lengthened its baseline.
It now places the workers as `mpiexec` would. It still needs the fixed-size map, and so a job starts with eight samples at fixed size.

## Live

Solvers of fixed size 2, in 8 blocks, ran on four cores while `mpiexec` ran the same solvers on the other two, so that both met the same
host. Runs in turn were useless: they put the estimate anywhere from 25% under to 17% over, with the host's drift. Each cell is the estimate over
`mpiexec`'s time, from windows of 6 to 9 s, with its standard error. The two pairs of cores differed by about 10% in any one window.

| real compute | runs | stencil (memory-bound) | sweep | wall time over `mpiexec`'s |
| --- | --- | --- | --- | --- |
| both jobs on one machine, at fixed size on whole cores | 9 | 0.98 ± 0.02 | 1.07 ± 0.02 | 1.06, 1.09 |
| both widened to 4, sharing the four cores | 9 | 0.99 ± 0.02 | 1.09 ± 0.01 | 1.16, 1.15 |
| and three spinning processes from outside | 9 | 0.84 ± 0.04 | 1.05 ± 0.02 | 2.9, 2.9 |
| one job, at fixed size on one of two machines | 6 | 1.08 ± 0.04 | 1.12 ± 0.04 | |
| widened to 4, over both machines | 6 | 1.07 ± 0.05 | 1.07 ± 0.05 | |

Sharing, widening and spreading moved the estimate by no more than its error. The sweep is high throughout, since its own code is slower
in four small blocks than in one. In the third row the raw timings were 2.3 and 3.5 times the work. In the second, 6% of the blocks' time was
still lost to the kernel, although each worker held a core. In three of the twelve spread runs the timings called a machine slower than the
probe did, and the estimate was 8 to 15% under the raw timings'. We left that, since a laxer test would err the other way.

Three replayed jobs that sleep, on 145 workers and six cores, came within 0.6% of their exact baselines. In simulation, the 410 jobs of `desk`
and `fleet` came within 0.01%, with a doubt of 0.3 to 1.1%.

**The first such replay was 6% low.** A job's first iteration overlaps its setup, so its wall time was less than its blocks' time, and that
counted as workers running ahead. The job was rebalanced four iterations later, and kept the average for good. The fault was old. Jobs
used to come back to the fixed-size map, or to stay on it, and now every job leaves it early.

## What went

- **Excusing overhead** ([making-up-for-communication.md](making-up-for-communication.md)): the new policy does not use it.
- **Going back to the fixed-size map** when rebalancing lost wall time: wall time now includes waits that are meant. Without it, a job on
  24 wandering cores took the same time (made-up timings). Its estimate fell by up to 6%, which is how we found the hidden slowest core.
- **The doubt about growth** of every job with over 2 MiB a worker, 30% at twice its size. It is kept only for a memory-bound job that
  runs more workers on one machine than its fixed size. Cutting it to 12% there let a made-up slowdown of 13% pass for slack.
  On our host the jump at a resize never stood out from the noise, and such a job kept a doubt of 11 to 22% in its first seconds.

We kept the tests for a slow machine that rest on timings alone, since a job that sleeps has no probe.
