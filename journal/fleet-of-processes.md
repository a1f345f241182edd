# The fleet's bill, once every rank is a process

## The problem

Four jobs of `benchmarks.fleet` ran for five minutes on one 32-core host, as four machines of eight cores (fdb34b6a). **None began to share cores,** though one had 45 s of slack. Two gates,
both tuned for the earlier runtime, kept them out:

- A job that waited over 6 times a second kept whole cores. The limit stood for one network, whose round trips take 3 ms. And a reduction among 72 processes is several waits, where it had been one.
- A job had to earn four times its start in slack, or run for 400 times as long. A start had taken 0.5 s, and now took about 3.

## Questions that one host cannot answer

1. Do ranks move between machines that share no kernel, disk or processor, and what does spreading cost a job on a real network? Two machines and a store host will show it.
2. What does the whole fleet bill, and is any job late? Its jobs need 88 cores at their fixed sizes. With four jobs on 32, one machine is a quarter of the bill, and no job can be spread as the policy wants.

The machines below are rented VMs of 8 cores, with round trips of 1.0 to 1.5 ms through a tunnel that runs as an ordinary process. Each figure is from one run.

## Two machines

`tokamak` and `oilfield`, which need about ten cores, were spread over sixteen. Ranks moved between the machines.

| cores shared by | time over the baseline, in stretches of 15 s |
| --- | --- |
| real-time priorities | **1.3 to 3.7,** with the machines 38 to 50% idle |
| the kernel's fair share | 0.96 to 1.13, apart from moves |

Real-time ranks probably starved the tunnel, so that the machines took turns. That is not proven, but it ended [real time](cores-through-the-kernel.md), which had won on one host.
The same run found three faults that no test had: a real-time worker took its host for one that forbids tracing; each agent kept 7.7 GiB of fast copies; and
`oilfield` computed 23% longer than under `mpiexec`, for which [short time slices](cold-caches.md) were one cause.

## The policy

| option | simulated bill of the fleet (`fixed`: 352) | on real machines | kept |
| --- | --- | --- | --- |
| A job that talks often stays *together*: it shares, at its fixed size, on its own machines | 288 | `antenna` took it in run 2, and earned 84 s of slack. Overhead left the other two no slack to lend. | yes |
| The cost model may spread any job, and widen it to make up for the network | **262** | `groundwater`, with 100 waits a second, took **2.4 to 4.7** times its baseline. | no |
| Spread only if the measured round trip costs under 1.2% of the time | 280, against 349 | | yes |
| A margin of 2% of the time, not 4% | 279 | | no: the worst stretch rose from 1.072 to 1.088 |
| At most 1.5 times the fixed size in workers, not 2.25 | 282 | | no |

**A wrong guess:** we trusted the second row. The simulator's iteration has one phase, so it misses that a job queues for a core at every wait, on the fullest of its machines.

Three smaller rules came from the same runs. Their gains were not measured singly.

- A job that is behind no longer grows to 9 or 10 whole cores while it could share. Those cores lay on other machines, and took `antenna` from 1.05 to 1.56.
- Time lost to slow machines no longer sends a job back to whole cores. `shield` had gone from 1.20 to 1.27 by it, and `tokamak` from 1.32 to 1.21-1.32.
- A job that cannot be widened earns some slack before it shares. Once the simulator charged for ranks, four such jobs that met a cliff ended at up to 1.15.

## Twelve machines

| run | code | seen |
| --- | --- | --- |
| 1, stopped after 5 minutes | 5d39674c, with the plain fair share | Twelve machines for eleven jobs, nine of them out of slack. Over the first three minutes' work, the jobs took 1.10 times `mpiexec`'s time, and their baselines added up to 0.92 of it. Two expected their ends to take 40 s to store, from a first upload that was paced. |
| 2, stopped after 15 minutes | ee8ec75b, with nice values, the rules above and a bounded correction for neighbours | The VMs were of an older kind, on which `Flame` would have needed hours. Beginning to share cost most jobs 10 to 25 s. By minute 8 all eight that shared had slack. The pool held 10 to 12 machines, and had billed 176 minutes: no saving. |
| 3 | bbf140e5 | It held its whole quota of 12 machines from minute 6. After 27 minutes it had billed 319, where a machine for each job would have billed about 300. Seven jobs were late by their own baselines. It ended at 365, or 1.07 of references from other VMs, with four late. |

Where the cores went, in run 2:

| loss | size |
| --- | --- |
| Machines that jobs shared stood idle | 1.3 to 2.6 cores of 8 |
| The workers themselves | 0.35 to 0.56 cores |
| The tunnel and the VM's daemons | about 0.2 cores |
| Three jobs that talk often, with a machine each | `groundwater` took 1.36 to 1.38 times its baseline even so |

**A job without slack makes the pool grow, and growth does not give it any.** So an error of a few percent in the baseline, or in the overhead, costs the whole saving.

## What should come next

This was the plan after run 3. [What was built instead](uneven-machines.md) spreads no job on such machines.

1. **Stop sharing where it does not pay.** A job should go back to one machine of its own if spreading has not made it faster. Today it gets whole cores on several, which is no better. Until then `adaptive` can cost more than `fixed`.
2. **Spread in one move.** Each half of a swap must fit by itself, so jobs mix two workers at a time, over two minutes. Meanwhile their claims are equal and their use is not, so guests land on the busiest machines.
3. **Even the machines out by their measured idle time.** Every spread job runs at the pace of the fullest, which had 0.2 idle cores while another had 2.7.
4. **Hold baselines to the pool's median machine,** and not to the one on which a job began. Probes differed by a factor of two among twelve VMs.

## References

One `mpiexec` run on one VM cannot judge 10%: a minute of `antenna` took 56 s on two VMs and 97 on a third. So `benchmarks.fleet turns` deals each job's minutes over all the machines. It takes as long as one run each.

## The simulator

It now charges for ranks: 0.4 s and 60 ms a rank to start, 30 ms and 40 ms a rank to move, and 20 ms and 15 ms a rank to save, on the busiest worker. It also charges for the store's rate and for round trips. The first two are rounded from
these runs' starts and pauses. With them and the new policy, `desk` went from 264 to 268 machine-minutes, and `thrash` from 8,707 to 8,862. It predicts 277 to 283 for this fleet, **which is far too low:** it has no slow machine, no
neighbour's effect, no error in the baseline, and strict priorities.

## The question for a fourth run

What does the fleet bill, and is any job late, once the policy stops sharing where it does not pay? And how long do its jobs take under `mpiexec` on the same machines? Run 3 had no such references.
One host of 32 cores holds a third of the fleet, and has no network between its machines. So this takes twelve machines of 8 cores, one for each job, and three small ones for the controller and the stores.
