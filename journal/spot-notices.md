# What a job does about a notice of preemption

Uploads of ranks are now [passed on instead of given up](saves-outlive-workers.md).

A notice drained its machine, and nothing more. Two trials on a running cluster showed what that missed.

1. **A job that could not move did not save.** With checkpoints ten minutes apart, it got notice at iteration 200 and lost everything. That
   happened with no other machine to be had, with a boot of 150 s, and with no controller.
2. **A job that had moved was rolled back.** Eight workers of 16 MiB each could upload 96 KiB/s, which is half of what Garage gives a worker of a full
   fleet. The move ended after 7 s of the 120, but a worker that leaves is held until its part of a checkpoint is stored. The machine
   ended, and the job went from iteration 267 to 0.

## Who tells the coordinator

| option | outcome |
| --- | --- |
| A field in the controller's directive | The least code, but it does nothing while no controller runs. |
| The agent tells its workers, and they tell the coordinator | A worker in a long step hears nothing, and a machine may hold only a coordinator. |
| **The agent dials the coordinator** | Chosen. It did so already, to renew its lease. It repeats the notice every 5 s, so a new coordinator hears it too. |

The notice carries the seconds that are left, so a short one is not taken for two minutes.

## When to save

Saving at once would make every job in a wave of notices upload just as its blocks need the network. Saving again and again would fill Garage, which
frees nothing for ten minutes. So there are two extra saves. The first comes after 5 s, or after half of the notice if a move off the machine is under
way. The second comes when a quarter is left, or sooner if uploads are slow. In the three trials, notice came at iterations 203 to 211, and the jobs
resumed from 304 to 321.

The first wait was at first a twentieth of the notice. A test with a notice of twenty minutes then waited a minute for no reason, so it is now 5 s at most.

## An upload that outlasts the notice

| option | outcome |
| --- | --- |
| Release the worker, and forget the checkpoint | Our first idea, and silently wrong. Emitted output and printed lines leave the blocks when they are copied, so they would be lost with that part. |
| Hand the part to the coordinator | Up to 4 GiB from one machine, to a process that may be leaving too. |
| Hand it to a worker that stays | Keeps the checkpoint, but needs memory for a third copy of the state, and a new kind of transfer. Worth another look once checkpoints are copied to peers. |
| **Give the checkpoint up, and keep its output** | Chosen. Every worker still sends exactly one part, so the rule for releasing it, and the audit's check of that rule, stand unchanged. |

A change of coordinator also waits for the checkpoint in progress, so the same step frees a coordinator's machine. The checkpoint is given up only when a
quarter of the notice is left, and not while any block is still on a machine that is about to end, since the checkpoint is then the job's best hope.
In the second trial the machine was now released after 91 s, with no rollback (one run).

**Cost.** The upload so far is wasted. A job that is preempted more often than it can store a checkpoint keeps its work, but saves none of it.

## A move that misses its notice

A job of [the real solvers](spot-pools.md#real-solvers) rolled back although its machine had notice. Three runs with histories, of 90 s and two waves each, had five such rollbacks. In the three that we read, the move had been granted, and the machine ended before it was over.
**A handoff is counted in boundaries, and the notice was shared out in seconds.** Ranks move at the second boundary after a grant, or at the third after a save. The coordinator then needs two more, and its predecessor is needed for another.
Workers waited for the replacement until 45 s were left, or 30 s if they had to be given up. With the cloud's clock at 8 times, those solvers' iterations count as 14 to 24 s. But 5 s at real speed is already too long for the last 30 s.

| option | outcome |
| --- | --- |
| Keep 15 s and six iterations for any move, and give up workers then | Two rollbacks in the same three runs. But a job of 45 s was **late** twice, at 1.15 and 1.25: it ran on one worker of three, which also stretched the handoff. A rollback to the last save had cost it less. |
| Name the successor in the epoch that moves the ranks | Saves two boundaries, but a coordinator would hand over with moves unacknowledged. Not tried. |
| **The coordinator goes ahead** while the workers wait. It needs no slot, and pauses nobody | Leaves three boundaries for the end of the notice. Workers are squeezed in that much sooner, but given up early only with a whole notice of slack. |

The coordinator goes to another machine of its job, or else to any of its arithmetic, and later rejoins its workers. It does not go to a strange one if the job ships an environment, since fetching that could keep the job busy when its slots come.

Rollbacks of eight, in the whole-system simulation at real speed, for a job that is 90 s old and so has little slack:

| an iteration | the replacement boots in | before | now |
| --- | --- | --- | --- |
| 5 s | 60, 85, 110 s | 0, 2, 4 | 0, 0, 0 |
| 8 s | the same | 1, 4, 8 | 0, 0, 2 |
| 11 s | 60, 85 s | 4, 6 | 1, 3 |

Two older tests caught faults in the first version. A job that a short pass had not reached sent its coordinator ahead, though its workers could have gone at once. And while the coordinator moved, the job was not listed as waiting, so the pool took its replacement for idle and bought another.

**With real solvers at 8 times, rollbacks remain.** Each row is the same three seeds, with 90 s of work and a wave every 50 s. Each has one reference run of `mpiexec` of its own, so money and lateness compare poorly between rows.

| | rollbacks | late of 18 | money |
| --- | --- | --- | --- |
| Before | 2, 1, 2 | 0 | 0.404, 0.395, 0.391 |
| Six iterations for any move | 1, 1, 0 | 2 | 0.440, 0.417, 0.426 |
| The coordinator goes ahead; this VM waited 35 to 80 CPU-seconds a run for its host, the others 20 at most | 1, 1, 2 | 6, and one at 1.10 | 0.486, 0.472, 0.486 |

In the last row jobs that met no notice were slow too, and [a quiet host](#side-by-side) did not repeat that. None of the three rollbacks that we read there was the coordinator's. The workers had no slot until 3 to 7 real seconds were left, which is one to three iterations, and twice a save took the next boundary.
A notice is 15 real seconds at that speed, while moves take their real time; at real speed the longest boot leaves 30 s. Still to try: let a granted move go before the notice's save when only one of them fits.

## Side by side

That last row could have been a regression, from these changes, from longer polling or from the new spacing of saves. So the commit before all three (77391f68) and one after them (daaa513c) ran in turn on one quiet VM with 32 AMD cores,
with the same three seeds and the same two runs of `mpiexec`. This is the fleet's run of `python -m benchmarks.bill fewer-solvers --spot --seconds 90 --every-s 400 --seed N`. Each run lost two machines, and every answer was right.

| seeds 0, 1, 2 | before | after |
| --- | --- | --- |
| Money (target 0.40) | **0.458, 0.468, 0.427** | **0.437, 0.412, 0.442** |
| Worst stretch | 1.081, **1.137,** 1.032 | 1.074, 0.964, 1.032 |
| Late, of 18 | **1** | 0 |
| Rollbacks | 1, 1, 2 | 0, 1, 2 |
| Machines launched | 8, 8, 8 | 9, 9, 9 |
| Booting, of the packed bill | 0.136, 0.128, 0.127 | 0.150, 0.140, 0.142 |
| Ranks in the kernel | 0.028, 0.012, 0.020 | 0.046, 0.054, 0.049 |
| Idle beside waiting ranks | 0.272, 0.342, 0.260 | 0.209, 0.177, 0.186 |
| CPU-seconds that the VM waited for its host | 8, 2, 1 | 6, 0, 11 |

**No regression shows, and no gain is proved:** the later median lies inside the earlier range, and three rollbacks against four say nothing. The old commit did not repeat its own 0.40, so the rows of the table above do not compare.
Two differences are steady: one more launch, which we did not trace, and more time in the kernel, probably from the longer polling.
Jobs that never moved often took 0.87 to 0.95 of their references, so those were slow, which flatters both columns alike.
