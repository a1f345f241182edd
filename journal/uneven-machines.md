# Sharing cores on machines that differ in speed

Its design has been replaced by [steering by measured load](steering-by-load.md).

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

On the simulator's even machines, `desk` still bills 268 machine-minutes. `thrash` rose from 8,862 to 8,928, through these rules or the changes to the baseline that came with them; we did not separate the two.

## On twelve machines

One run, on d57a5cad with `HOME_ROOM` added. The references came from the same twelve VMs (AMD EPYC, family 25), in the 38 minutes before it. The quota was 12.

```sh
git checkout a9427516 && python -m benchmarks.fleet report benchmarks/fleet/at-home.json --references benchmarks/fleet/at-home-references.jsonl
```

**It billed 398 machine-minutes, against 399 for `mpiexec`.** Every answer was right, and two jobs were late. The run before had billed 1.07 of its references, which came from other VMs.

| job | time over `mpiexec`'s | its baseline over that | |
| --- | --- | --- | --- |
| `groundwater` | **1.26** | 0.91 | Alone, on whole cores. It waits every millisecond, and has eight ranks a core. |
| `thruster` | **1.14** | 1.05 | It was called on time, at 1.08. It took 1.02 to 1.15 of its baseline even with no lodger. |
| `tokamak` | 1.095 | 1.04 | Its machine slowed by 70%. It moved to a new one whole, after 90 s, in a pause of 5.5 s. |
| `seismic`, `aquifer`, `antenna` | 1.08, 1.05, 1.00 | 1.06, 1.00, 0.96 | |
| `shield`, `oilfield`, `dosimetry` | 0.97, 0.96, 0.92 | 0.94, 0.93, 0.89 | |
| `wildfire`, `burner` | 0.94, 0.92 | 0.98, 1.06 | A lodger, and its main host. |
| `pendulums` | 0.84 | 0.86 | Alone. The kernel evened out its cores' speeds. |

The baselines' median error was 6%, against machines that were not quite the ones that each job had.

**Lodging saved nothing.** `wildfire` gave up its machine for about 15 minutes. These are times over each job's baseline:

| | before | while `wildfire` lodged | cost, in machines |
| --- | --- | --- | --- |
| `wildfire` | 0.79 | 1.18 to 1.44 | about 0.4 |
| `burner`, which had lent the most | 0.63 | 0.88 to 1.06 | about 0.35 |
| Four hosts with serial phases | 0.96 to 1.06 | 1.01 to 1.12 | about 0.2 |

**Two wrong guesses.**

- We had argued that a lodger on a busy host wastes nothing, since that machine stays full. It does stay full. But the host would have finished early with those cores, so nothing is gained either, and the lodger's waits are a loss.
- We expected 0.86 from jobs that are left alone. Those with serial phases took about `mpiexec`'s time, and not 0.93 of it: the kernel's gain only pays for the runtime's overhead. So they earn little slack, and a job without slack lends nothing.

So a job at home now claims all that it keeps busy, and a lodger gets only time that would stand idle. It also runs [at the idle priority](cores-through-the-kernel.md) there. **Neither change has run on separate machines.**
From the table we expect about 385, or 0.96, with no job lodging in this fleet.

[A later trial](lodging-in-idle-time.md) lent more, and was withdrawn.

## Why not 0.75

The jobs compute for 66% of their billed cores under `mpiexec` on these VMs, and boots take 3.5% of the bill. So 0.75 needs the machines to be about 93% busy with useful work.
On one machine, a few jobs that share keep 6.5 to 7.4 of 8 cores busy, overhead included, and a lodger costs its host about 5% of its time for each core that it takes.
That puts the best case near 0.85. It would need jobs with serial phases to have slack, and so a runtime that costs them nearly nothing.
