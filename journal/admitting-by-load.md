# Admitting by load

## The problem

Sharing cores lowers a bill only where machines can be given back. On a team's own hosts it gained nothing: jobs were admitted while their fixed
sizes fitted, so the cores that they lent stood idle, and the queue moved no faster. In the simulator one machine of 32 cores finished 0.89 of the
jobs an hour of `mpiexec` perfectly packed. The rest went on gaps too small for the next job, and on the runtime's 3%.

The aim was 1.25 with none late, for unchanged programs with one rank a core that compute for 0.65 to 0.70 of their time. That keeps the cores
about 85% busy with useful work, though no such job can ever catch up. So there is little room between too few jobs and late ones.

## The rule

With `pool.admit_by_load`, a running job that shares reserves the room that its thresholds give it. Nothing else is measured or tuned for admission:
that room already grows as slack runs short. A new job starts on whole cores as ever, with an *advance* out of the others' room.
While any job recovers, waits for whole cores, or is short of slack, all count for their fixed sizes. `scheduler/admit_load.py` has all of it.

## The options, simulated

One machine of 32 cores, and three queues of 40 jobs for each figure. Each cell has the jobs an hour over packed `mpiexec`'s, for as long as any
job waited, and the late jobs of 120. Floors were 0.68 to 0.70. Jobs last about 10 minutes, and their parallel work swings by up to 30%, unless the column says otherwise.

| a new job | sizes 3 to 8 | a fifth tight, swings of 60% | sizes 4 to 16 | 40 minutes, swings of 50% |
| --- | --- | --- | --- | --- |
| (the setting is off) | 0.89; 0 | 0.90; 0 | 0.89; 0 | 0.90; 0 |
| needs its fixed size, and starts on whole cores | 1.215; 0 | 1.16; 0 | 1.13; 0 | 1.27; 0 |
| the same, with room for a load of 0.85 at most | 1.14; 0 | | | |
| needs three quarters, and starts on shared cores | 1.25; 0 | 1.18; **1** | 1.21; **9** | 1.28; 0 |
| needs three quarters, and starts on whole cores | 1.25; 0 | 1.18; 0 | 1.21; **9** | 1.28; 0 |
| needs 0.6, and starts on whole cores | | 1.20; **4** | 1.22; **11** | 1.29; **2** |
| gets an advance of a quarter, up to 8% of the others' room | 1.25; 0 | | 1.18; **7** | |
| the same, beside three or more jobs that share | 1.25; 0 | 1.18; 0 | 1.16; **7** | |
| **the same, beside four or more** | **1.25; 0** | **1.18; 0** | **1.15; 0** | |

- **We expected that a new job would have to start on shared cores.** It gains nothing over whole ones that squeeze the others for the 15 s of its
  measuring. And it costs: a job that proves tight then has no whole cores to keep, and one such job took 1.13. Its memory is unknown too,
  so it must tie up whole slots anyway.
- **Most of the gain comes from the running jobs' room.** The advance adds 0.02 to 0.03 on one machine, and 0.01 to 0.02 on three.
- **The late jobs came from a few large ones filling a machine.** Three or four jobs too seldom fill each other's waits, at a load that six or seven bear well.
  A smaller advance did not help them, and nor did looking 600 s ahead for a shortage of slack. Asking for four jobs that share did.
- **The test of slack changed no figure above.** Lateness in these queues comes after the admission that causes it. Even when loads leapt it
  made no difference, since the rooms then fill the machine anyway. It remains for losses that the rooms do not show, such as outages and slow neighbours.
  It is not "slack below zero": every job is behind after its start, so a full machine nearly always has such a job. It asks whether a job
  would have slack after 200 s at its present pace. A job whose pace is unknown, as after a change of controller, counts as short.

## The policy's own caution

By default a job with no slack is given room for 0.95 of its fixed size, and one with one rank a core shares only from 15 s of slack. Both let it
wait for a machine if its load leaps. Here none would come, so the setting lowers them to 0.75 and to 30 s behind. The table above is with those.
Its first three columns are 1.205, 1.15 and 1.115 with the usual room, and 1.15, 1.11 and 1.07 with the usual 15 s. No job was late either way.

## What else counts fixed sizes

- **Loans.** At first the idle room was also lent to jobs that grow beyond their fixed sizes. Loans are never taken back, so that could keep
  a job from its fixed size for as long as the borrower ran, and it admitted nobody. Now only the queue sees the room.
- **Owners' quotas,** since a quota that followed the load would mean a different number of jobs each minute.
- **Backfill's spare cores** allow for a job's room becoming anything up to its fixed size. So hardly any are spare, and the first waiting job is never passed for them.

## Why it is off

Once a job is admitted, nothing sheds load until one ends. If all jobs' loads rise together, they are late, where a pool that can grow would add a machine.
When we tripled all running jobs' parallel work at once, 1, 3 and 5 of them were late in three queues, at up to 1.14. With the setting off, none was.

## The result

`python -m benchmarks.throughput simulated`, with seeds 1 to 3, and with `--off` for the first. No job was late.

| queue | off | while any job waited | to the end of the last job | worst stretch |
| --- | --- | --- | --- | --- |
| sizes 3 to 8 | 0.89 | 1.241, 1.242, 1.246 | 1.11 to 1.16 | 1.083 |
| a fifth tight, swings of 60% | 0.89 | 1.14 to 1.22 | 1.02 to 1.16 | 1.084 |
| sizes 4 to 16 | 0.91 | 1.12 to 1.18 | 1.08 to 1.15 | 1.085 |
| 40 minutes, swings of 50% | 0.89 | 1.27 to 1.28 | 1.16 to 1.19 | 1.089 |
| four machines | 0.93 | 1.27 | 1.02 to 1.10 | 1.084 |

So jobs of ten minutes fall just short of 1.25, and longer ones pass it. The second figure includes the time in which the machine runs empty,
which perfect packing is spared, and says more about the queue's length than about admission.

## On real cores, the target is missed

`python -m benchmarks.throughput clocked` ran 36 programs of about a minute on a quiet VM with 32 AMD cores, with the policy's clock 8 times faster.
It gave **1.02** while any job waited, and 0.98 to the end, at a floor of 0.66. Every answer was right, and the stretches were 1.03 to 1.07.
It took 8.6 minutes. A second order of the queue was cut off by a time limit before it gave its figures. Both were sampled once a second:

- **Some job was in trouble for 70% and 58% of the time,** so admission mostly counted fixed sizes. Those of the running jobs added up to 35 on average,
  where about 42 are needed, and 20 to 40% of the machine stood idle.
- A start costs 1.4 s, which the quickened clock makes 11 s of slack. Jobs then won back 2 to 5% of their time, so most never had slack, and the
  test over 200 s asked for about 4%. The simulator's starts cost half a second, which is why that test never mattered there.
- With no slack, a job keeps room for three quarters of its fixed size, and goes back to whole cores after a short spell of loss. A quarter of the machine was whole.

We concluded that the run mostly measured the start of short jobs. **That was a wrong guess.**

## With a slower clock

We first gave the simulator such starts, 15 ms of overhead an iteration and a doubt of 2%, with the live mix's sizes. Cells are means of four queues of 30 jobs, and none was late unless it says so.

| change | jobs of 512 s, starts of 11 s | 300 s, 2.8 s | 600 s, 1.4 s |
| --- | --- | --- | --- |
| None | 1.08 | 1.13 | 1.18 |
| A reserve of 0.6 of the fixed size, or none, for 0.75 | 1.09 | 1.14 | 1.18 |
| No reserve, and a threshold of 0.9 with no slack, for 0.85 | 1.14 | 1.19 | 1.21 |
| No reserve, a threshold that never falls below 0.85, and no test of trouble | 1.13 | 1.14 | 1.18 |
| No reserve, and a threshold of 0.94 with no slack | | 1.19 (jobs of 260 s) | 1.22 |
| The same, with no test of trouble | | 1.18; **6 late** (260 s) | 1.22 |

Dropping the test gains 0.01 at most, and the test is what keeps a fuller machine on time. We took the reserve of 0.6 and the threshold of 0.9 to real cores, with `clocked --speed 2 --seconds 120 --rounds 4`.

It printed 1.19 while any job waited, and 1.00 to the end, with stretches of 0.87 to 1.08 and every answer right. **That flatters it.** The hypervisor took processor time, and the references' floor was 0.60 where it had been 0.66.
So they were about a tenth too long, and the figure is about 1.08. Against references so corrected, five jobs of 24 would have been late, at up to 1.18, though the hypervisor may have slowed those too.

- **Some job was still in trouble for nearly all of the time in which jobs shared,** though a start now cost only 3 s of slack. Jobs won nothing back, and for a minute and a half they lost 0.15 s in each second. The test was right.
- The machine was then only 71 to 80% busy, with fixed sizes of 37 to 40. The target needs about 86%.
- Even on a nearly empty machine, jobs took 1.03 to 1.05 times their estimate. Little of the allowance is left for crowding.

So what holds admission is the pace of jobs with one rank a core on shared cores, and not the rule. The two changes showed no gain on real cores, and took a simulated worst stretch from 1.083 to 1.095, so we kept neither.
Not tried: a run that the hypervisor leaves alone, `--speed 1`, and `--off` on real cores.
