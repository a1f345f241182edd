# Sharing cores on machines that differ in speed

## The problem

[The first whole fleet of processes](fleet-of-processes.md) billed 365 machine-minutes, 1.07 of `mpiexec`'s, where the simulator had said 280. Its policy's inputs were logged every few seconds. They showed:

- Nine jobs were spread as 18 workers over up to nine machines. Nearly all claimed 7.6 cores throughout, and used 3.7 to 6.5.
- They waited for a core for 30 to 50% of their time, and took 1.0 to 1.3 times their baselines, while machines had 1.3 to 2.6 idle cores.
- One machine had 0.2 idle cores while another had 2.7. Every spread job had workers on the first.

Twelve VMs of one kind are not alike. Over 220 minutes of the fleet's jobs under `mpiexec`, each job visiting each machine, their mean times were 0.89 to 1.15 of the pool's.
Single minutes scattered by a further 6 to 17%. The slowest of nine machines is then about a quarter slower than their mean, at any moment, and it is full when the mean one is 75 to 80% busy.
The workers and the network take 8% more.

## What that leaves

With cores 76% busy, those nine jobs would cost 0.84 of their fixed size. **A job that is left alone costs about the same,** since it has nine ranks a core, which the kernel evens out:
the bill is for time, and finishing early saves as much as lending. From `mpiexec`'s idle time, we estimated 0.86 for the nine. So spreading them all had nothing to gain, and it had 10 to 25 s a job to lose.

What a job alone cannot save is its serial phase. That time can only be lent, and somebody must be spread to use it.

| option | simulated bill (`fixed`: 349) | why |
| --- | --- | --- |
| Spread every job, as before | 282 | 365 on real machines. |
| Also steer ranks by each machine's measured waits | not built | Speeds change within a minute, and a move costs 0.3 to 3 s. |
| Go back to whole cores if spreading has not paid | not built | Every job pays for the trial, and a full pool has no room in which to sort itself out again. |
| Every job stays at home | 337 | No risk, and no use of serial phases. |
| **Jobs stay at home, and one with much slack lodges with the others if that frees a machine** | 334 | Only the lodger feels the slowest machine, and it can afford to. Undoing it is one move to an empty machine. |

The simulator is no judge of the last two. A worker there never uses more than one core, and a job alone gains only what rebalancing gives it.

## When it applies

Spreading is still better by far in the simulator, whose machines are alike, so the choice follows a measurement. Workers already time a fixed computation for [the baseline](fixed-size-clock.md).
The controller takes the scatter of that time over hosts. Machines on one host share its processor, so they count once. Jobs that sleep report nothing.
No real pool of equal machines has been tried.

Three rules came with it, for any job that is packed:

- It leaves a slow machine only whole. `seismic` and `antenna` had been moved piece by piece to wherever there was room, and went from 1.07 to 1.4-1.7 times their baselines.
- A new job does not start in the gaps that such jobs lend. It has no slack yet.
- A scattered one moves to an empty machine in one step, and not by swaps.
