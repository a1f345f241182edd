# Why the baseline of a job with spare ranks was too low

## The problem

On [the bill's real solvers](where-the-bill-goes.md), jobs with three ranks a core had baselines of about 0.9 of `mpiexec`'s time. They are the jobs that save, and they left most of their allowance unused.

## Where the missing part is

Four jobs of fixed size 8 filled a VM of 32 AMD vCPUs: under `mpiexec`, then under Ebbtide on four machines of 8, then under `mpiexec` again. Each took 17 to 30 s. On both sides the solvers timed their own computing
between two calls, and the times were added up as eight ranks would hold them. So each run splits into the mean rank's parallel work, the wait for the slowest rank, the serial phase, and the rest.

| three runs | baseline over `mpiexec` | parallel work, Ebbtide's over `mpiexec`'s | the wait for the slowest, over that work: `mpiexec` | the baseline |
| --- | --- | --- | --- | --- |
| `tokamak`, three blocks a core | 0.99, 0.84, 0.93 | 1.04, 0.87, 1.02 | 0.19, 0.25, 0.33 | 0.11, 0.20, 0.22 |
| `oilfield`, three blocks a core | 1.01, 0.82, 0.91 | 1.05, 0.91, 0.95 | 0.16, 0.23, 0.24 | 0.09, 0.09, 0.14 |
| `shield`, three ranks a core | 1.05, 0.80, 0.82 | 1.04, 0.83, 0.84 | 0.29, 0.41, 0.34 | 0.27, 0.32, 0.25 |
| `thruster`, one rank a core, pinned | 0.98, 0.89, 0.92 | 1.03, 0.89, 0.97 | 0.20, 0.23, 0.27 | 0.14, 0.21, 0.23 |

| suspect | finding |
| --- | --- |
| The start and exit of `mpiexec` | No. They took 0.3 to 0.5 s, and the baseline had 0.15 to 0.5. |
| Messages | No. The sum of each stretch's slowest rank was within 2% of `mpiexec`'s loop. |
| Blocks that compute faster than ranks | No. **That was our guess** in the bill's entry. But the pinned job with one rank a core sped up as much. |
| **The wait for the slowest core** | It was short by 0.08 of the parallel work, in the mean of the floating jobs' nine runs. |
| **A host that is faster while the fleet is not all busy** | Up to 17%. See below. |

`mpiexec`'s times hardly changed between the runs: 28.3 to 29.3 s for `tokamak`, while its mean rank's work ranged from 15.8 to 17.9 s. The likely reason is that a vCPU has two speeds, as the other thread of its physical core is busy or not,
and that one of eight ranks nearly always has the lower. We could not see the host's threads.

## The slowest core

The probe's variance between cores was about half of what the waits of `mpiexec` implied. Ranks that spin probably keep their places on the host, while a vCPU that sleeps is placed afresh.

| option, worked out from the same runs | the wait's error, over the parallel work | judgment |
| --- | --- | --- |
| As before, once the first samples are in | about -0.075 | |
| The probe's variance, without its factor of 0.81 | -0.065 | |
| The probe's whole variance, noise and all | about 0 here | On an Intel VM that variance was 0.02, for cores that differed by 3%. It would add a false 6% to `shield`. |
| The scatter of single blocks, as if each had kept one core | about 0 for two solvers | It takes `shield`'s uneven work for uneven cores: 0.41 to 0.49, for 0.29 to 0.41. |
| **The blocks' scatter, held between the probe's variance and twice that** | -0.03 | Built, and then taken out. |

**The last option was right about its part, and wrong about the whole.** On rented machines of 8 cores, the earlier code's baselines of eight lending jobs were 0.91 to 1.16 of `mpiexec`'s time, and 1.04 in the mean, with references that were noisy by 5%.
Other errors offset the missing wait there. Floating ranks compute about 4% more slowly on a busy host, as in the first run above. And the slowest of a job's cores includes whatever the probe has got wrong about their machines.
Adding 3% to that would have hidden late jobs, so the wait stays as it was.

The worst of the eight had three workers on a machine whose host took 23% of the time. Stolen time was a mean over all samples, so that machine earned the job up to 9%. It now counts from the job's median machine. That has been tried only on made-up timings.

## What no run can show

Where ranks sleep, the threads beside them run faster, and under `mpiexec` none sleeps. So a fleet that leaves a quarter of a host idle computes up to a sixth faster, and its baselines fall with its times.
That errs towards ending early, and it shrinks as the pool gets fuller. In the first run the host was busy with other tenants, and the baselines were right.

## Sleeps

A sleep went on the rank's own clock, where it overlapped the turns of its core's other ranks. Under `mpiexec` the one rank that does all of their work would stand still.

| option | judgment |
| --- | --- |
| Put every sleep on the core | Three ranks that all sleep for one file would count it three times. |
| Count the sleeps of one step once | A rank does not know its steps, and sleeps are booked up to a round late. |
| Count the longest total of any of the core's ranks | It loses two thirds for ranks that write in turn, or else counts twice for ranks that sleep alike. |
| **Put on the core what a rank has slept beyond all the others together** | Chosen. That is all for a lone sleeper, and next to nothing otherwise, where the old rule was right. |

With twelve ranks of which the first sleeps for a quarter of the time (`pauses:3`), the baseline went from -21% to +1%.

## Tight programs

Quantum ESPRESSO on four ranks read 5 to 14% low in runs of 8 s. Its ranks computed as long as under `mpiexec`, so the loss lay outside their work.

| part | real, on an Intel VM | the clock had | and has |
| --- | --- | --- | --- |
| A program that does nothing | 0.17 to 0.36 s under MPICH, and 0.5 to 0.75 under Open MPI | 0.03 s | 0.23 s |
| An exchange of 8 bytes | 0.6 to 1.0 µs | 0.2 | 0.5 |
| of 4 KiB | 0.8 to 4.2 µs | 0.6 | 3.1 |
| of 32 KiB | 7.8 to 8.6 µs | 3.5 | 7.2 |
| of 2 MiB | 270 to 320 µs | 210 | 302 |

Not built: time that a host steals from any one rank of a tight program holds up all of them, so it costs several times what the baseline allows. The probe's figure for it is too rough to be multiplied.

## The network

Each rank had 10 Gbit/s, while EC2 gives a machine of 16 cores 6.25 in all, or 12.5 in bursts. Now a rank gets the part of 10 Gbit/s that it has of its fixed-size machine's bytes, and at least a sixth, since larger machines have faster networks.
One queue for the machine was not built: ranks run out of turn, so one that is ahead would hold up the messages of those behind, and the clock would follow the wall. **This has not been tried on a real network.** It is too high for ranks that send bulk
at different times, or on a much faster network, and too low once a machine's ranks are spread over several.

## A neighbour in the caches

If most of one machine's blocks slow down by half at once and the probe does not, that is a neighbour in the outer caches or more work. The model's input is the same. An earlier rule blamed the machine for any job that streams, and a later one never did.
Now the machine is blamed if the job streams and has neighbours, until its blocks speed up again. So such a job whose work really leaps on one machine is held to too short a time, which costs money but hides no lateness.
A process that belongs to no job is still not seen, nor a neighbour that slows all of a job's machines alike.

## Results: the target of 5% is missed

Eight programs that were not used above ran side by side, each through `python -m benchmarks.baseline` on 4 of a VM's 32 AMD vCPUs. The two versions alternated, three times each. `lammps`, `particles:3` and `burner-mpi:3` never
ended within the 108 s that a run was given, nor did three other runs.

| the baseline's error | before | after |
| --- | --- | --- |
| GROMACS, alone | -14%, -16% | -13%, -19%, -17% |
| MrBayes, alone | -18%, -8%, -11% | -2%, -15%, -8% |
| `boltzmann:3`, with a process on each core | -22%, -25%, -29% | -23%, -26%, -21% |
| `spectral:3`, the same | -2%, -20% | -7%, +3% |
| `antenna:3`, the same | -28%, -18%, -29% | -16%, -32%, -21% |
| **Median size** | 18% | **16%** |

The two do not differ beyond the noise. No run was late without seeming so. The VM was not quiet: its vCPUs waited for the host for 2 to 7% of their time, and two runs of `mpiexec` differed by up to a half.
GROMACS took 13 to 24% longer than its baseline on whole cores, and as long as under `mpiexec`. That fits stolen time that holds up all four ranks, which is the next thing to build. It needs a bound, such as the job's own time on whole cores, and a trial on rented machines.
The solvers with three blocks a core were not traced. Unlike the fleet's first three, `boltzmann` has one large array under `mpiexec`, so its blocks may simply be faster.
