# How often a fleet may save

## The problem

Garage frees a deleted block after 610 s, and has no setting for that. At one save every 10 s it therefore holds over 60
copies of all running state. Two fleets on disks of 24 GB needed `tuning.save_every_s` set by hand, to 40 and to 60.
Without that the store fills in minutes, and then nothing is saved until the oldest garbage goes.

## The options

With C the room, F the part that is free now, S one checkpoint of every job and W the delay, no interval under W S / C can work.
The last column is worked out by hand, not measured.

| the fleet may write in each W | for | against | interval, over that least one |
| --- | --- | --- | --- |
| F | No state. It cannot fill the disk, whoever else writes there. | It takes its own garbage for lost room, so it starts too fast and then overshoots. | 1, then 2.7, and 2 in the end |
| 2 F | The same. | It overshoots more. | 0.5, then 3.7, and 1.5 in the end |
| 0.8 of the disk's size | No state, and steady. | It is wrong whenever the disk holds anything else. | 1.25 |
| **0.8 (F + what it deleted in the last W)** | Steady, and follows the real free space. | It needs a count of deletions, which a new leader must inherit. | 1.25 |

We built the last (`control/core/save_budget.py`). The count is in the cluster's record, in buckets of 10 s. It errs on the safe
side: checkpoints that a coordinator replaces while no controller leads are not counted, so they look like lost room.

- **A store may free late.** So the room counts as at most ten times what is free now. Our first bound was five times, which is
  exactly the steady state. Each checkpoint then tripped it, and in virtual time the interval swung from 52 to 69 s.
- **Sizes ride in `CheckpointRef`.** Listing a job's objects races with its sweep, lags in a large fleet, and is lost at a
  takeover. The test that flips each bit of an announcement showed that this field had no checksum there, so adoption takes it
  from the manifest.
- **Three nodes on one host usually share a disk,** so each reports a third of it. Otherwise the default replicated cluster would
  write three times its budget.
- **All jobs get one interval.** Intervals in proportion to the square root of a job's size lose the least work in all. But small
  jobs cannot go under 10 s, so their unused shares must be handed back, or one large job among 400 small ones waits ten times too
  long. We kept the rule that fits in a line. Its price is that a small job saves seldom while a large one runs.
- **A change applies from a job's next checkpoint.** A job whose interval has just shrunk still waits out the old one, once.

## Against real Garage

`benchmarks/save_interval.py`: three nodes and etcd on one tmpfs, 1,066 MiB a node, and 48 MiB of state that changes in every step.
Garage stores equal blocks once, so a constant ballast would have shown nothing.

| | interval | free space | saving was refused for | most unsaved iterations, read each minute |
| --- | --- | --- | --- | --- |
| without the rule, 14 minutes | 10 s | none from minute 5 to 10, and then under 35 MiB | 396 s | 393 |
| with it, 25 minutes, twice | 44 s, then 49 s | 300 MiB at the least | 0 s | 49 |

All answers were right, and the leader's death did not change the interval.

## What it cannot do

It finds the interval that fits, which may be too long. `fleet.json` has 299,000 blocks, and each now saves 1,959 bytes of
variables beside its 4 KiB of state, so a round is about 1.9 GB and no longer 1.2. By the formula, nodes of 24 GB give about 105 s, and
even a disk filled to the brim would give 62 s. The yardstick excuses 30 s for a fault. An interval of 30 s needs about 60 GB a node.

## As built for 0.6.0: checkpoints

A checkpoint holds each rank as it was at one boundary. Each worker copies its ranks' memory during a hold, so a job needs memory for twice its ranks.
The save then takes two steps, in the background (`runtime/coordinator/checkpointer.py`):

1. Workers store the output, and the job's [files](../docs/files.md), which they read as of the boundary from an undo journal.
2. They store the ranks' changed pages, and compress those of interpreters (`store/page_streams.py`). The coordinator writes a manifest, and the controller records it.

Only then is the iteration **saved**. The manifest also publishes emitted output, so a rollback never doubles it. The newest two checkpoints are kept.

The second step may take minutes, and no move waits for it. [Fast copies](../docs/architecture.md#checkpoints) go on meanwhile. A departing worker sends its unstored ranks to their
new owner, which skips the chunks that are stored already (`runtime/worker/uploads.py`). If the departing worker dies first, the job loses only that save.
A crash of a member ends the save with the attempt. A first step that keeps the job on a preempted machine is given up when a quarter of the notice is left.

A checkpoint is taken every 10 s, or as much less often as keeps within these bounds:

- Saving the states takes 0.5% of a worker's core.
- Saving the whole ranks takes 0.2% of it, or 2% once the interval has reached 25 real seconds. So most jobs save every 25 s. In a cluster that is sped up, only the 2% grows with the speed, to 10% at most.
- The store is busy for a third of the time, and does not [fill up](../docs/deploying.md#sizing-and-growing-garage).

The first two put a checkpoint off by over 60 s only if the last two were both that costly. A large checkpoint waits up to two minutes for a resize to end. Its upload to S3 is paced, so that the job's messages do not queue behind it.

Where the store could not take all jobs' saves at once, jobs **take turns**, the longest unsaved first (`control/core/store_turns.py`). A job captures its ranks only when its turn comes, and `status` says that it waits.

- A save counts as the rate that would end it within 5 s, or as 4 MiB/s a worker. Turns are granted up to 1.25 times the store's best rate of the last two minutes, and always for a sixth of all jobs' bytes.
- Saves that the store takes within a second pass larger ones.
- A job's end, a stop, and a drain or a notice that no fast copy covers need no turn, and others wait for them.
- An unused turn passes on after 10 s. An overdue save counts less and less, and not at all after 5 minutes.
- After 17 s with no controller, a job waits only as long as it did for its last turn.

So a job that loses its fast copy goes back by one save of every job, and the time that its own took.

A job ends with two checkpoints: one of the final states, and one that adds the value of `result`. For a job with fast copies, the policy keeps
slack for storing the states at the best rate seen, up to half of what the job may lose. A save that is still under way at the end is given up.

With no controller, a coordinator goes on checkpointing, and leaves markers in the store. Before a new leader restarts a job, it
records the newest marked checkpoint. It first writes a `closed` mark, which stops a cut-off coordinator from deleting that one.
If the store is down, the restart waits for it. A stop waits for 60 s, or a cancellation for 15, and then leaves the search to the
next resume.
