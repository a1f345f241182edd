# A benchmark of the bill that can tell

## The problem

Every attempt to lower the bill was judged by `benchmarks.fleet`, on twelve rented machines for over half an hour. It could not tell a gain of
5% from nothing. The machines differed by up to 30%, a host's speed drifted by 20% within minutes, and `mpiexec` itself failed our test of
1.10 in 8 of 36 runs. Each job also filled exactly one machine, so packing could neither gain nor lose. `benchmarks.sharing` ran on one host, but with no
controller, no boots and claims set by hand. And the simulator had predicted 280 machine-minutes for a real 365.

## The design

`python -m benchmarks.bill` divides one host into simulated machines with cores of their own, and runs a mix through the real controller with default settings.

| question | chosen | set aside, and why |
| --- | --- | --- |
| How large is a machine? | 4 cores, so 32 cores make eight, and a mix's jobs of 2 to 10 workers are both smaller and larger than one. | With 8 cores the bill moves in steps of a quarter, and 0.80 cannot be told from 0.75 or 1.00. `--machine-cores` still allows it. |
| How do boots count in four minutes? | The cloud's clock runs 8 times faster, so boots and rounding weigh as in half an hour: 0.04 of the bill. Computing, starts, moves and saves take real time. | At real speed a boot would be 0.27 of the bill, and rounding about 0.13. A trial of 30 s showed the like: 1.59, of which 0.50 was booting and empty machines. Leaving boots out would flatter a policy that launches freely. |
| What is the bill held against? | `mpiexec` perfectly packed, with no boot, spare core or rounding. Whole machines for each job are given beside it. | The second alone shows "a saving" of 0.20 today, when Ebbtide does nothing but pack. |
| How is drift kept out? | Real solvers run between two runs under `mpiexec`, with all jobs side by side so that the host is as full. The `clocked` mix burns set amounts of processor time, and needs one reference, which can be kept. | Timing a probe during the run. The fleet's own load slows the probe, so that would excuse what sharing costs. |
| How does a machine become slow? | A kernel timer interrupts its CPUs. The kernel charges an interrupt to the running thread, so all code takes more processor time there, including the workers' own probe. Clocked work is multiplied by the same factor. | A process that takes a share of each CPU is a neighbour: it shows as busy time and as waits for a core, and not as slower computing. A factor in the solver alone cannot slow LAMMPS, and the probe would not see it. |
| What is a job's reference on uneven machines? | Its time on cores that were not slowed, times the mean slowness of the machines that its workers were on. | Running `mpiexec` on the slowed cores. A job then takes the time of its slowest machine, so its allowance would depend on where we happened to put it. The mean is stricter. |
| Whose clock times a job? | The benchmark's, from when the job is first seen out of the queue until it is seen completed, to 0.25 s. | The job's own `time_s`, which is a claim of the product's. |

An interrupt costs about 20 µs on this VM. On a busy host, periods of 100, 50 and 25 µs made a loop of sines 1.2, 1.7 and 2.6 times slower, and 15 µs only 1.8 times.
The cause of that last figure was not traced. So the factor is measured after the period is set, and the measured one is used.

There are three mixes: `solvers` (the fleet's solvers and LAMMPS), `clocked` and `held-out`. Each has Python jobs with three blocks a worker, programs with one rank a
core, a tight job, and a job that arrives late. `held-out` had a floor of 0.65 under `mpiexec`, and has since [run once](where-the-bill-goes.md#the-held-out-mix). Nothing may be tuned on it.

The first drafts had floors of 0.71 and 0.74, where 0.65 to 0.70 was wanted. We gave a solver with a serial phase more workers, and lengthened the clocked serial phases.
That was done once, before any policy had been changed, and gave 0.67 and 0.707.

## What it can and cannot tell

[Today's runs](where-the-bill-goes.md) billed 1.054, 1.046 and 1.158. The third is a warning. Its jobs' stretches were 0.04 to 0.14 higher than in the others, their ranks used 0.06 more
processor time, and Ebbtide's own estimates rose by as much. So the host probably slowed for just the middle four minutes, which two
references cannot see. **A run of real solvers is good to about 0.01 when the host is steady, and the row of the ranks' extra time shows when it was not.** Tune on `clocked`, where two runs differed by 0.004.

- The controller and the store share the machines' cores. They took 0.003 of the bill.
- All machines share one memory system and a loopback network. Only separate machines can show what spreading a job costs.
- A pilot run sizes the jobs, and makes them up to a fifth too long, since the host empties as the pilot's jobs end. Whole runs took 12.9 to 14.8 minutes.
- Once `ebbtide run` could take a fixed size below its ranks, one Python job of each mix became a program with three ranks a worker: `shield`, `swing` and `burner`. Their runs under `mpiexec` are the same, and so are the floors. The figures of the claims policy are from before that.

## The trials that it is to check

A stand-in controller of about 120 lines ran today's agents and workers, and steered by measured load. Its figures leave out checkpoints, starts, ends and first boots, and its slack
came from `mpiexec`'s true times. In this benchmark, boots and empty machines alone are worth 0.06.

Nine solvers with swinging loads, on nine rented machines of 8 cores whose speeds differed by up to 30%, in one run each of six minutes:

| each job | machines | bill | worst stretch |
| --- | --- | --- | --- |
| Python, 24 blocks, over three machines | 9, 8, 7 | 0.80 | 0.99 |
| The same, with a fault of the rig that kept an emptied machine | 9, 8, 7 | 0.87 | 1.10 |
| A program with 24 ranks | 9, 8, 7 | 0.81 | 0.99 |
| A program with 8 ranks, over four machines | 9 | 1.08 | 1.14, with four late |

The same at a steady load, on seven machines for 45 s, with a floor of 0.65. Repeats differed by up to 0.06.

| setting | bill | worst stretch |
| --- | --- | --- |
| Like today's: 72 blocks over all machines, nice values, no levelling | 1.00, 1.00 | 1.35, 1.39 |
| 24 blocks over three machines, a control group for each job, levelling by idle time | 0.79, 0.78, 0.84 | 1.10, 1.05, 1.41 |
| without levelling; with 72 blocks; with nice values; over all seven machines | 0.86; 0.84; 0.82; 0.81 | 1.17; 1.15; 1.19; 1.08 |
| 8 ranks over four machines, without levelling and with it; over two machines | 0.83, 0.85; 0.90 | 1.17, 1.15; 1.33 |

On one machine of 32 cores, six jobs of 8 billed 0.72 as programs (0.66 to 0.84) and 0.70 with three or four blocks a worker, but overfilled it: the worst stretches were 1.10 to 1.24 and 0.94 to 1.15.
A tight job took 1.3 to 2.0 times as long whenever it shared. Fixed groups of jobs on common machines billed 1.00 where a plain spread gave 0.86, since one slow machine held up its whole group.
The machines' busy share was 0.88 to 0.92 on eight machines and on seven alike, so it is no measure of load.
