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
