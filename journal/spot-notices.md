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
