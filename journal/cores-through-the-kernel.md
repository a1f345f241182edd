# Sharing cores through the kernel

Nice values, claims and pauses are gone. [Control groups](cores-by-control-groups.md) have replaced them.

## The problem

A worker took a core from a table, pinned its ranks there, and looked every 2 to 25 ms to see whether they all waited. Public MPI programs
wait 40 to 650 times a second, or far more, so most of their waits were never lent. Four such jobs were charged 1.2 to 1.8 times their computing.

The target was a bill of 1.25 times the floor, with no job over 1.10 times its `mpiexec` time. The floor is the share of `mpiexec`'s
core-seconds that ranks spend outside MPI. **On one machine of eight cores that is missed.** Every mix that came near 1.3 was late.

## What prototypes had shown

Three small programs of our own, which needed 6.9 cores. A cell is the worst job's time over its own logical clock.

| who gets a core | 8 cores | 7 cores |
| --- | --- | --- |
| the fair share | 1.08 | 1.17 |
| real time, by slack and the busiest rank | 1.03 | 1.07 |
| nice values, or idle guests, by the same | 1.04 | 1.12 |
| a token in the message library | 1.04 | 1.09 |
| ranks pinned by their demand | 1.30 | 1.41 |

Real time billed 0.74 on a floor of 0.67 with our own programs. With public ones it billed 0.84 on 0.70, at stretches of 1.08 to 1.17. In a replay of 28 jobs with a floor of 0.65,
weights billed 0.77 with half of an 8-core machine for each job, 0.74 with a quarter, and 0.69 on 32 cores. Code that ran 5% slower added 0.06 to 0.11.

## Method

`python -m benchmarks.sharing` runs a real agent, coordinators, workers and checkpoints, and stands in for the controller. All figures are from eight
CPUs of a busy 32-core VM. `droplet` is LAMMPS with unequal slabs. A number after a job is its workers.

One job's `mpiexec` time moved by up to 25% between two runs of 20 s, so plain alternation told only large differences apart. Two temporary patches did better:

- **Windows.** One long run of an overloaded machine changes its mechanism every 0.3 s, in a shuffled order. The figure is the jobs' rate of messages, weighted by their
  use, over the run's mean. Its standard error is 0.01 to 0.025. Figures compare only within one run.
- **Turns.** The shared run and the references take turns of 0.3 s, and the others are stopped. Part of a start falls into the others' turns, which flatters the shared run a little.

References must fill the machine. A job ran 11% faster beside four idle cores than its twin did beside another job.

## Mechanisms

Whole runs of about 21 s, one each. Every answer was right.

| stretches | miniAMR 4, droplet 4, droplet 3, CoMD 2 | bill, on a floor of 0.53 | burner 4, tokamak 4, groundwater 3, which need 8.2 cores |
| --- | --- | --- | --- |
| the table | 1.29, 1.19, 1.56, 1.20 | 0.83 | 1.71, 1.71, 2.56 |
| the fair share | 1.01, 1.01, 1.20, 1.17 | 0.70 | 1.28, 1.29, 1.92 |
| real time, untraced by mistake | 1.07, 0.95, 1.28, 1.21 | 0.73 | 1.70, 1.66, 2.22 |

So the table lost. By windows, on three droplets and CoMD:

| | work done | cores busy |
| --- | --- | --- |
| real time | 1.07 | 7.2 |
| **nice values by use and slack** (chosen), polling for 0.05, 0.3 and 1 ms | 1.04, 1.01, 0.99 | 6.7, 6.9, 7.1 |
| the same, with `SCHED_BATCH`, or slices of 20 ms | 1.01, 1.00 | 6.7 |
| the same, with the old naps | 0.93 | 6.4 |
| the fair share; and with long slices, polling for 0.5 ms | 0.96; 1.00 | 6.4; 6.9 |

In a shorter run, making light ranks `SCHED_IDLE` gave 1.00 against 1.05 for nice values, and polling for 20 ms gave 0.87.

Weights matter most to a serial phase. These are times over the jobs' own baselines, for Python solvers with nine ranks a worker, on cores that were 89% busy. One run each, with no check of the answers.

| | thruster 4, which is mostly serial | burner 4 | wildfire 2 |
| --- | --- | --- | --- |
| **nice values** | 1.17 | 0.79 | 0.83 |
| with more steps for use, and fewer for slack | 1.45 | 0.82 | 0.85 |
| the fair share | 1.58 | 0.83 | 0.86 |

So slack may deserve still more steps than it has. That was not tried.

**Naps mattered as much as the mechanism.** A wait in MPI slept for 0.1 ms, and then for a quarter of its length so far. So it woke about 18 times
in 10 ms, and displaced a neighbour each time. A first nap of 5 ms gained 11% with weights, and in the shorter run 9% in real time and 1% under the fair share. A message still ends a nap at once.

## Why not real time

It was built first, and is the best on one machine. But on two VMs whose packets pass through an ordinary process, two Python solvers took 1.5 to 3.7 times
their baselines with the machines half idle, against 0.96 to 1.13 under the fair share. The ranks probably starved the relay; that was not proved. Tunnels and the kernel's own threads are
such processes too. No niced rank outweighs them, or the agent, a worker or a rank's keeper thread.

What it taught, by windows:

| order of priorities | three droplets, CoMD | LULESH 8, droplet, CoMD |
| --- | --- | --- |
| strictly by slack | 0.93 | 0.96 |
| by slack and the busiest rank | 1.02 | 0.98 |
| the same, in coarse levels | 1.04 | 1.00 |
| by the busiest rank alone | 1.04 | |
| all equal | 1.01 | 1.05 |
| the fair share | 0.95 | 1.01 |

A job that is always last cannot use the scraps that it gets. So slack moves a weight by a factor of three at most. Polling for 0.01 to 0.2 ms made no difference
that stood out; none at all cost 5%. TeaLeaf took 1.02 with 0.2 ms and 1.11 with 0.03 ms, though it ran alone for half of the former. Hence 0.1 ms.

## Against `mpiexec`

These are all the runs by turns that ended. Load is the cores that the jobs keep busy under `mpiexec`. The first ratio counts the machine until the last job ends. The second is
that of a machine that stays as full. Every answer was right. A star marks the old naps.

| jobs | mechanism | load | floor | bill over floor | stretches |
| --- | --- | --- | --- | --- | --- |
| droplet 4, droplet 4, miniAMR 4 | real time* | 5.6 | 0.47 | 1.51, 1.48 | 1.05, 1.05, 1.04 |
| | fair* | 5.7 | 0.48 | 1.59, 1.56 | 1.09, 1.14, 1.14 |
| those and CoMD 1 | real time* | 6.5 | 0.49 | 1.54, 1.40 | 1.10, 1.09, 1.22, 1.13 |
| | the same, polling for 0.03 ms* | 6.5 | 0.50 | 1.47, 1.38 | 1.15, 1.09, 1.14, 1.06 |
| | that, by slack alone* | 6.7 | 0.51 | 1.43, 1.38 | 1.15, 1.17, 1.15, 1.12 |
| | **nice** | 6.7 | 0.52 | 1.44, 1.37 | 1.15, 1.14, 1.24, 1.07 |
| | **fair** | 6.6 | 0.51 | 1.50, 1.36 | 1.10, 1.14, 1.22, 0.98 |
| three of droplet 3, two of miniAMR 2 | real time* | 7.1 | 0.55 | 1.50, 1.29 | 1.10, 1.11, 1.11, 1.22, 1.24 |
| | real time* | 7.1 | 0.55 | 1.43, 1.30 | 1.13, 1.09, 1.12, 1.23, 1.21 |
| | **nice** | 7.2 | 0.55 | 1.33, 1.30 | 1.13, 1.25, 1.11, 1.17, 1.18 |
| droplet 4, miniAMR 4, TeaLeaf 2 | real time*, with TeaLeaf twice as long | 5.4 | 0.60 | 2.31, 1.55 | 1.03, 1.09, 1.02 |
| | real time, polling for 0.03 ms* | 5.3 | 0.54 | 1.83, 1.62 | 1.05, 1.08, 1.11 |
| | fair* | 5.5 | 0.56 | 1.62, 1.57 | 1.06, 1.11, 1.07 |

Here nice values did no better than the fair share. The reason for the miss is that the unbalanced jobs use 1.09 to 1.26 times `mpiexec`'s computing: for polling, for copying
messages, which the floor leaves out, and probably for cold caches. With cores 80 to 87% busy, that is a ratio of 1.3 to 1.4 before any job is on time. miniAMR's baseline also read up to 12% high
while LAMMPS's read low, so the later job was not favoured.

Jobs that cannot gain are balanced ones, such as CoMD and TeaLeaf at 0.85 to 0.95 busy, though they can fill others' gaps. Nor can one that polls with `MPI_Test`, which never sleeps.
Within one machine, the rate of waits is no obstacle by itself.

### Later, by plain alternation

These ran on an Intel VM, after [guests](guests.md) were added, which change nothing for jobs with equal slack. Every answer was right.

| jobs | length, s | floor | bill over floor | stretches |
| --- | --- | --- | --- | --- |
| three of droplet 4 | 30 | 0.55 | 1.32 | 1.03, 0.98, 1.104 |
| | | 0.56 | 1.28 | 1.00, 1.03, 1.04 |
| | | 0.55 | 1.37 | 1.07, 1.05, 1.10 |
| droplet 4, droplet 4, miniAMR 4 | 14 to 19 | 0.53 | 1.54 | 1.13, 1.06, 1.21 |
| | | 0.53 | 1.57 | 1.06, 1.11, 1.12 |
| held out: CloverLeaf 3, Quantum ESPRESSO 4 and 3, **with a test suite on the same CPUs** | 13 to 37 | 0.62 | 2.61 | 1.56, 1.20, 1.37 |

The last row shows only that the answers are right; the held-out mix ran twice more, on CPUs of its own. Its floor was then 0.79, so it needed all eight cores and was outside the target. It billed 1.72 and 1.85 times that, with stretches of 1.54 to 1.71. One more run of the first mix shared a CPU with tests, and gave 1.43, with stretches of 0.67 to 1.53.
Some jobs spent 1.1 s outside their iterations, and the others 0.2. That is 3% of these short runs, and the slowest job of each run of the first mix was among them. Its cause was not found.

## Claims

Weights cannot bound a job with many threads, and without the right there are none. So a worker that is beyond its claim pauses while one within its claim goes short.
A worker may use twice what it used in the last iteration. A cap of two seconds of its share, as sleeps have, would pause the worker of a serial phase while its job is within its claim.

## Mistakes

- The host's trial snapshot inherited a real-time priority and was refused, so no rank was traced or saved. The benchmark now fails if a job cannot be saved. The windows on orders of priorities predate that.
- A rank that was paused after its last step hung, since its thaw was queued behind the wait for its result.
- Children that lived between two looks were not charged. A process's clock is now read as it exits.

## Not tried

Control groups, which would weigh a job as a whole, and machines of more than eight cores.
The simulator still models turns in strict order, as a sleeping replay takes them, and not weights or the kernel's idle time.
