# Steering by measured load

This replaces [claims and shapes](claims-and-shapes.md), [the allocator by claims](allocator-by-claims.md) and [lodging](lodging-in-idle-time.md).
Other entries have [the machine's side](cores-by-control-groups.md), [the estimate](baseline-on-shared-cores.md) and [what 400 jobs showed](steering-at-scale.md).

## The problem

Real fleets billed 1.05 to 1.16 of perfectly packed `mpiexec`, and [a quarter of that stood idle](where-the-bill-goes.md). The policy predicted: it priced shapes, and guaranteed *claims* on cores that it took to be equal.
Every guarantee had to hold whichever handoff was declined, so room was kept twice, and the pool never gave up a machine.

A trial loop of 120 lines, on real workers and nine rented machines of 8 cores that differed by up to 30%, had shown another way. It left out checkpoints, starts and boots, and took slack from `mpiexec`'s true times.

| nine jobs | bill | worst stretch |
| --- | --- | --- |
| Like the claims: nine blocks a core over all machines, nice values, no levelling | 1.00, 1.00 | 1.35, 1.39 |
| Three blocks a core over three machines, control groups, levelling by idle time | 0.79, 0.78, 0.84 | 1.10, 1.05, 1.41 |
| without levelling; with nine blocks; with nice values; over all machines | 0.86; 0.84; 0.82; 0.81 | 1.08 to 1.19 |
| The same with two thresholds closing the loop: Python jobs; programs | 0.80; 0.81 | 0.99 |
| One rank a core, over four machines | 1.08 | 1.14 |
| Fixed groups of jobs on the same machines | 1.00, since one slow machine holds up a group | |

## The design

A job's *need* is the cores that it uses, over the time that it is allowed. It is given *room* for its need over its upper threshold, which follows its slack. Nothing is guaranteed. So "a machine's load is over the threshold of its jobs"
and "its jobs' room exceeds its cores" are one test. That keeps decisions local: a late job enlarges only its own room, where the trial's threshold followed the least slack of the whole pool.

The trial levelled by each machine's idle time, and then waited for a new reading. We measure instead a machine's *cost*: its busy cores, over what its workers' even parts of their jobs' use add up to. That changes slowly, so the
effect of a move is known at once, and several can be planned in one pass. One figure, the lesser of a machine's idle and unplanned cores, then serves both to level and to relieve. Two figures would fight.

## What is possible on small machines

Before tuning, we modelled the `clocked` mix event by event: every rank's phases and neighbours, on a kernel that wastes nothing, with fixed placements. The six jobs that can lend need 17 cores to keep pace.

| shared cores | a job takes at most | idle | stretches |
| --- | --- | --- | --- |
| one machine of 20 | | 0.05 | 0.99 to 1.01 |
| one of 24 | | 0.07 | 0.58 to 1.00 |
| five of 4 | whole machines | 0.17 | 1.13 to 1.15 |
| | half of each, if it has spare ranks | 0.11 | 0.77 to 1.21 |
| | half of each | 0.095 | 1.02 to 1.06 |
| | a quarter | 0.097 | 1.04 to 1.05 |
| six of 4 | whole machines; half; a quarter | 0.23; 0.17; 0.17 | up to 1.19; 1.01; 1.00 |

A job waits for its fullest machine, and one serial phase takes a quarter of a small one. So spreading helps **even jobs with one rank a core,** provided that the machines are as fast.

**A wrong guess:** we had counted six machines of eight as a bill of 0.75. But a job's stretch is billed too. The bill is the work over the busy share, so spending slack saves only as far as it fills machines.

We then put the real policy and allocator round that model, with boots, starts and pauses. Its bill was within 0.01 of the benchmark's once the kernel lost 8% on a crowded machine. Each row is the mean of eight runs.

| the runtime in the model | bill |
| --- | --- |
| As measured, with the kernel losing 8% | 0.993 |
| With the kernel losing 4% | 0.967 |
| and pauses halved; or workers at a third; or a perfect kernel | 0.966; 0.945; 0.944 |
| All three | 0.903 |
| **No overhead at all** | **0.864** |

So **0.80 is beyond this design on that mix,** whose floor is 0.706: boots and paid minutes take 0.07, and machines of 4 cores leave at least 0.06 idle. Nine jobs with spare ranks on machines of 8 cores, with a floor of 0.61, bill 0.79 in the same model.
Eight jobs with one rank a core bill 1.02 there, and so save nothing.

## Options

In that model, with the kernel losing 4%. Figures compare within a row, since other settings changed between rows. Runs differ by about 0.01.

| question | tried, on `clocked` | kept |
| --- | --- | --- |
| Workers of a job with three ranks a core | one a rank 0.967; 1.5 a core 0.970; **one a core 0.958,** with half the handoffs. Nine jobs: 0.826 against **0.799.** | Its fixed size. We had expected small workers to level small machines better. They do, by less than they cost. |
| May a machine be emptied while its jobs lack slack? | no 0.992; **yes 0.970,** together with a looser limit for each machine | Yes, 20 pauses apart |
| The most of a machine for one job | half 0.975, two late; **a third 0.970;** a quarter 0.964, with more handoffs | A third |
| The gap that is worth a handoff | two workers 0.958; **1.2 workers 0.953.** Nine jobs: 0.799, 0.791 | 1.3 |
| Pauses between handoffs | **50: 0.967;** 150: 0.981 | 50 |
| Jobs with spare ranks count more slack, in their weights | none 0.970, worst 1.097; **15 s 0.967, worst 1.089;** 30 s 0.970 | 15 s |
| The highest threshold | 0.92: 0.974 against 0.970 for 1; 1.08: 0.964 against 0.953 | 0.94, with the lower one at 92% of it. With 0.96 and 94%, noise still reversed some small pools. |
| The threshold with no slack | **0.85: 0.970;** 0.92: 0.967, but nine late in eight runs | 0.85, and 0.9 with spare ranks |
| The average's memory | 30 s 0.972; **60 s 0.967;** 150 s 0.975 | 60 s |
| Room with no slack, over the fixed size | 0.75 (0.6 with spare ranks): 0.970; **0.95: 0.983** | 0.95. With less, jobs that ended soon after a thirtyfold rise took 1.13 to 1.27, and with it 1.03 to 1.09. |
| Slack before a job with one rank a core shares | none 0.983; **10 s 0.977** | 15 s. It costs nothing, since that job's room is nearly its fixed size until then anyway. |

The last row departs from the plan to place every job within half a minute. Where sharing cost such a job 0.4 s an iteration, its worst moment fell from 1.43 to 1.20 with 10 s.

## What failed

- **Returning to whole cores is contagious.** A job that lost time for 30 s took whole cores, its neighbours lost what it had lent, and they followed. Eight jobs with one rank a core billed 1.075 with that rule, 1.03 with a patience of 110 s, and 1.00 without it.
  A job now returns only after a boot's time, or after 20 s if it loses over 15% on machines that are not overloaded.
- **Spreading, and then levelling,** undid each other within a pass, and granted a job its own placement every 3 s. Spreading is now an exchange with another job, or nothing.
- **Emptying was given up** when noise lifted the load a little, after most of its moves had been made. A chosen machine now stays so until the upper threshold calls for it.
- **Stronger feedback for jobs that are behind** helped a simulated stampede. On real solvers it held all eight machines, and moved one job 19 times, for 2.8% of its time. Room cannot win back a slow start. The reserve now does that work.
- **Following a leap at once,** by an average over 15 s, changed nothing in the model. In a stampede of 60 jobs it made 296 handoffs against 271, with a worst stretch of 1.084 against 1.076.

## On the benchmark

One run each, on a quiet VM with 32 cores, in the order in which they were made. Every answer was right.

| mix | what had changed | bill | idle | workers | worst stretch | handoffs |
| --- | --- | --- | --- | --- | --- | --- |
| `clocked` | Claims | 1.146, 1.150 | 0.27 | 0.06 | 1.12 | 41, 45 |
| | First form: a worker a rank, and thresholds from 0.75. One job's estimate was 0.76. | 1.121 | 0.28 | 0.039 | 1.09 | 42 |
| | Thresholds forced to 1. Jobs without slack kept machines from being emptied, and returned to whole cores. | 1.121 | 0.26 | 0.048 | 1.16 | 61 |
| | Fixed sizes, freer emptying, a new estimate, cheaper workers | 0.998 | 0.18 | 0.020 | 1.08 | 29 |
| | and the kernel's own time slices, while the hypervisor stole time | 1.015 | 0.20 | 0.022 | 1.12 | 31 |
| | or slices of 1 ms, and no idle groups | 0.986 | 0.17 | 0.017 | 1.07 | 32 |
| | or the kernel's slices, on four machines of 8 cores | 1.027 | 0.21 | 0.018 | 1.05 | 34 |
| `solvers` | Claims | 1.054, 1.046, 1.158 | 0.24 | 0.035 | 1.15 | 25 to 32 |
| | As in the fourth row | 0.927 | 0.17 | 0.015 | 1.08 | 42 |
| | With the stronger feedback | 1.031 | 0.23 | 0.021 | 1.00 | 56 |

We had guessed that long time slices delay the messages of a spread job. Slices showed nothing beyond the noise, so they stay. [Where the bill goes](where-the-bill-goes.md) has the runs of the final form.

## What stands in the way

These are of one host. [Separate machines](bill-on-separate-machines.md) have since shown that the first is that host's doing.

- **A CPU idles while a rank is queued on another,** which is worth about 0.05. All of the benchmark's machines are one kernel's scheduling domain, so separate machines may lose less. Only those can tell.
- **Eight machines shrink in steps of an eighth.** On `clocked`, seven are too many and six too few.
- **A fast clock multiplies a start of 2 s by eight,** so jobs have no slack for the first third of the run.
- **Real solvers compute up to 10% faster on a host that is partly idle** than under `mpiexec`, whose ranks spin. The estimate follows the faster computing, so that gain is not seen as slack.
