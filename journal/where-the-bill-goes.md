# Where the bill goes

The main job is a fleet's bill, so this table accounts for billed core-seconds. The first sections are of the policy of b21e84fa, which priced shapes and handed out claims.
[The last](#with-steering-by-load) is of today's.

**This is not the full size.** It is eight jobs on eight machines of 4 cores, where Corvane has 400 jobs on 1,000 of 16. Real computing at that size needs 16,000 cores, and the
most that can be rented here is 2,048, for under half an hour. With sleeps in place of computing, the table below would be empty. One host was enough to show the largest part.

`python -m benchmarks.bill solvers`, three runs on one otherwise idle VM with 32 AMD cores. [The method](bill-benchmark.md) has its own entry. Every answer was right.

## The bill, beside the limit

All figures are parts of what perfectly packed `mpiexec` would bill. The **limit** is the time that ranks spend outside MPI's waits under `mpiexec`, plus one boot for each machine that
this computing fills: 0.67 + 0.03. No policy can bill less without making the solvers faster.

| | run 1 | run 2 | run 3 | measured by |
| --- | --- | --- | --- | --- |
| **Billed** | **1.054** | **1.046** | **1.158** | the cloud's statement |
| Limit | 0.69 | 0.70 | 0.69 | |
| Billed over the limit | 1.53 | 1.51 | 1.67 | |
| Computing | 0.661 | 0.669 | 0.668 | the runs under `mpiexec` |
| **Idle, beside ranks that wait for other ranks** | **0.237** | **0.236** | **0.276** | what is left of the bill |
| Ranks' polling, copying of messages, and slower computing | 0.036 | 0.026 | 0.088 | ranks' user time, less computing |
| Ranks in the kernel: sending, sleeping, page faults | 0.018 | 0.018 | 0.019 | ranks' system time |
| Workers: checkpoints, tracing, probes | 0.036 | 0.032 | 0.037 | their processor time |
| Coordinators and agents | 0.004 | 0.003 | 0.005 | the same |
| Waiting for the disk | 0.003 | 0.004 | 0.004 | the kernel's `iowait` |
| Booting | 0.045 | 0.037 | 0.040 | the statement |
| Up, with no worker | 0.012 | 0.018 | 0.020 | a look each second |
| Rounding to minutes | 0.001 | 0.001 | 0.001 | the statement |
| Jobs over 1.10 | none | none | four: 1.11 to 1.15 | |
| Handoffs | 25 | 31 | 32 | |

The processes' times are read once a second, so a rank that moves loses up to a second of its last, which then counts as idle.

## Phases

Seconds by which half of the jobs, 90% and the last had finished each phase, counted from the phase's start. With eight jobs, the 90% is interpolated between the last two.

| phase | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| Waiting for machines, which boot in 4 to 11 s | 10.6, 13.1, 13.6 | 10.2, 12.4, 14.4 | 9.3, 12.4, 13.1 |
| Starting | 1.0, 1.3, 1.6 | 0.5, 0.8, 1.0 | 0.7, 1.1, 1.2 |
| Iterating | 213, 222, 231 | 239, 252, 276 | 240, 260, 277 |
| Saving the result | 0.4, 0.6, 0.6 | 0.4, 0.7, 0.8 | 0.5, 0.7, 0.7 |

**The tail** is 9 to 24 s. The last job was always `wildfire`, which simply had the most work: it is among the last under `mpiexec` too, and its stretch was 1.00 to 1.04. The pool
shrank behind it, to one or two machines in the last tenth. No job was last for a fault or a slow machine.

## What it says

**Machines mostly wait, so it is their coordination that must change.** The pool held all eight machines for the first eight tenths of every run, while a quarter of the bill stood idle.
The policy did move jobs, 25 to 32 times, and the largest Python jobs ended up to 12% early. But the cores that this freed were never gathered into an empty machine.

To bill 0.80, idle time must fall from 0.24 to almost nothing if all else stays, since the other rows add up to 0.81. The trials of steering by load left 0.08 idle. So steering alone should reach about
0.88 here, and the target also needs most of the 0.08 that workers and ranks' overheads take, and the 0.015 of empty machines. In order of size:

| part | now | what could take it away |
| --- | --- | --- |
| Idle | 0.24 | Steering by measured load, which also boots fewer machines |
| Ranks' overheads | 0.05 | Less polling on shared cores; huge pages, which lower the computing itself |
| Boots and empty machines | 0.06 | Machines stand empty until the last of a job's has booted, and again before their release |
| Workers | 0.035 | Not yet split. The faster clock lets saves take up to 10% of a core in place of 2%, so this may be less at real speed. |

Ebbtide's estimate of the fixed-size time was 0.86 to 0.98 of the truth in the two steady runs, and lowest for the Python jobs. A policy that trusts it leaves up to 14% of slack unused.

## With work by the clock

`python -m benchmarks.bill clocked`, on such a VM, with the same policy and the new rules for files. The floor was 0.707, and every answer was right.

| machines | bill | idle | workers | ranks beyond computing | jobs over 1.10 | handoffs |
| --- | --- | --- | --- | --- | --- | --- |
| Even | 1.146 | 0.270 | 0.062 | 0.033 | two: 1.11 and 1.12 | 41 |
| Even, with other boot times | 1.150 | 0.279 | 0.056 | 0.031 | one: 1.11 | 45 |
| `--slow 1.3 1.15 1 1.15` | 1.156 | 0.262 | 0.061 | 0.043 | four: 1.10 to 1.14 | 44 |

Two runs agree to 0.004, which is one machine-minute, so this mix can tell a gain of 0.01. It also shows what the real solvers hid. There, three blocks a worker made Python jobs faster than their programs, probably through
the caches or the evening out of costs. Here even programs that never moved took 1.05 times as long, and the workers' 0.06 would explain that. **So the runtime alone uses half of each job's allowance,** before any core is lent.
The job with a hot spot was rebalanced 25 to 28 times, and stood still for 4 s.

## With steering by load

One run each of [the new steering](steering-by-load.md), on such a VM. Every answer was right. Afterwards the highest threshold went from 0.96 to 0.94, with other small changes, which a model prices at 0.002.

| | `solvers`, 200 s | `clocked` | `clocked --slow 1.3 1.15 1 1.15` |
| --- | --- | --- | --- |
| **Billed** | **0.977** | **1.007** | **1.119** |
| Limit, as above | 0.73 | 0.74 | 0.74 |
| Computing | 0.696 | 0.706 | 0.706 |
| **Idle, beside ranks that wait** | **0.177** | **0.207** | **0.292** |
| Ranks beyond computing | 0.004 | 0.018 | 0.039 |
| Workers | 0.018 | 0.017 | 0.020 |
| Coordinators, agents and the disk | 0.003 | 0.004 | 0.005 |
| Booting | 0.047 | 0.036 | 0.036 |
| Up with no worker, and rounding | 0.032 | 0.018 | 0.020 |
| Stretches | 0.89 to 1.02 | 0.98 to 1.07 | 0.88 to **1.12;** one late |
| Handoffs | 30 | 33 | 22 |
| Starting, s: half of the jobs, 90%, the last | 0.6, 1.4, 1.5 | 0.0, 1.1, 1.5 | 0.1, 1.1, 1.2 |
| Saving the result, s | 0.4, 0.7, 0.9 | 0.2, 0.7, 0.8 | 0.2, 0.8, 0.9 |

**The runtime now takes 0.025 to 0.04, against 0.09. Machines still mostly wait.** The first machine went only after a third of the run, since jobs keep room for nearly their fixed sizes until they have slack.
With a smaller reserve, `solvers` had billed 0.927. On `solvers`, jobs ended with stretches far under 1.10, since their estimates were about 0.9 of `mpiexec`'s time.

**The uneven run has a long tail.** Jobs with one rank a core ran at the pace of their slowest machine, and the last of them outlasted the rest by a tenth of the run. The late one spanned machines of different speeds, and its estimate was 1.07.
The program with spare ranks had an estimate of 0.93, so it seemed late and kept room for its whole size. No machine went before the first of the long jobs had ended.

## A later run

`python -m benchmarks.bill solvers --seconds 200`, once slack counted for up to a boot's worth. It billed 185 machine-minutes, with 27 handoffs and every answer right.
The hypervisor slowed the pilots and the first runs under `mpiexec`, whose ranks had a core for as little as 89% of their time. The long jobs took 218 to 231 s there, and 155 to 179 s afterwards. It took nothing during the fleet's run.

| against | bill | stretches |
| --- | --- | --- |
| The mean of both references, as the benchmark prints it | 0.884 | 0.77 to 0.85 |
| **The second reference alone** | **1.03** | 0.89 to 1.00 |

We quote the second, since Ebbtide's own estimates were 0.90 to 0.95 of it, as usual. Idle cores were 0.23 of it, and boots 0.05. The pool held all eight machines for six tenths of the run.
The jobs were a fifth shorter than planned, which leaves less time after their reserves have ended.

`python -m benchmarks.bill.forecast solvers --seconds 200 --keep DIR` forecast 1.04 from the first reference. That is within 0.01 of the second row, and 0.16 from the first, so this run cannot settle whether the forecast meets its target.

## The held-out mix

`held-out` had never run under Ebbtide. It ran once at daaa513c, and then `solvers` did, each for 225 s on a quiet VM with 32 AMD cores. **These are single measurements.** Every answer was right, and nothing was changed afterwards.
`python -m benchmarks.bill.forecast` made the first runs under `mpiexec` and its forecast, and the bill then took those as its first reference.

| | `held-out` | `solvers` |
| --- | --- | --- |
| **Billed** (target 0.80), against the mean of both references | **0.953** | **0.976** |
| Against the first alone; the second alone | 0.93; 0.98 | 0.99; 0.96 |
| Forecast, from the first | 1.01 | 1.02 |
| Machine-minutes: billed; forecast | 213; 233 | 242; 250 |
| Of whole machines: billed; forecast | 0.645; 0.69 | 0.733; 0.78 |
| Computing | 0.657 | 0.665 |
| Idle, beside ranks that wait | 0.158 | 0.151 |
| Ranks beyond computing; in the kernel | 0.014; 0.025 | 0.043; 0.032 |
| Workers, coordinators and agents | 0.025 | 0.018 |
| Booting | 0.043 | 0.037 |
| Up with no worker, and rounding | 0.031 | 0.031 |
| Stretches | 0.82 to 1.02 | 0.88 to 1.01 |
| Estimates, over the references | 0.84 to 0.97 | 0.85 to 1.03 |
| Handoffs | 28 | 33 |

The untuned mix does as well as the tuned one, and misses the target as widely. No job was late against either reference alone: the worst were 1.07 and 1.08.
The VM waited 17 CPU-seconds for its host during the first reference of `held-out`, which took 6% longer than the second, and under 5 in each other part.
The forecasts are 0.06 and 0.04 above the bills. Against the one reference that it saw, that of `held-out` is **0.09** above, which just misses its target of 0.08.
