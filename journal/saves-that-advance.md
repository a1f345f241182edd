# Only a save that has stopped advancing is given up

**The problem.** Every wait for a save was timed from its start: 15 s for `cancel`, 180 s for a failed job's copy, 300 s for `down`, a limit or a job's end
without a controller. The 300 s became 6,000 only at instants when a checkpoint was on its way and no call had ever failed. A job of 120 ranks and 9 GB needs
four minutes for a save. So at full size [stops dropped work](bugs/slow-saves-were-given-up.md) that `status` had shown as `copied`.

**The rule.** A wait runs from the last *advance*. Once a second each task looks at its uploads (`runtime/uploading.py`), the coordinator counts the advances,
and the controller notes the time in the job's record, so that a new leader has it. An upload that ends within a second sends no message.

## What counts

| candidate | verdict |
| --- | --- |
| Any stored bytes, and any new attempt | No. A full store undoes its upload and begins again, and crashes repeat, so the stop need never end. |
| Whole objects, beyond the most that any try has written | Yes, but not alone. With 120 workers on a store of 40 MB/s, each with two chunks of 8 MiB in flight, none arrives for 50 s. |
| Bytes that leave the process for the store's ports | Yes, while no write is being repeated. `UploadWatch` already read them for the time limit of a request. |
| Processor time of the upload's thread | Yes, likewise. An upload may hash files for minutes before it finds anything new to write. The old factor of 20 had covered that by luck. A call that hangs uses none. |
| A worker's `Part` | No. A first step may need no store, so `cancel` would have waited five minutes for a dead one. |

An upload's second try counts from its first byte. A full store makes the job give up its older checkpoint, so the second try is the one that usually fits,
and it may need longer than `suspend_s` to get back to where the first one failed.

## Cancelling

A user often cancels because the job hangs, so `cancel` still gives up after 15 s if no save is under way and none has advanced. If the job then has an unsaved
copy, the attempt ends and its workers save that copy from the keepers. The same happens to `down` and a limit after `suspend_s`. The first design lacked this,
and dropped the copy of any job whose step was longer than the wait. `cancel --now` and a second Ctrl-C give a save up. Another signal does not, since
schedulers repeat theirs.

## Options that lost

- **A stop gives up the older save in progress,** to begin its own sooner. That save is the nearest safe point, and the next builds on its images. A failing job
  did give it up, and could lose both. It now waits for it too.
- **One patience for every rescue.** An attempt that exists only to save a copy keeps its hour, now from the last advance. With 180 s, a longer outage of the store
  would have cost a copy that 0.6.0 kept.

## The cost

`cancel` takes as long as its save, and a limit overruns by as much, also with no controller: a last save that advances renews its machines' leases.
With a dead store and an unsaved copy, `cancel` waits `suspend_s`. A restore whose only holder is silent waits 30 s for it, in place of 4.

A small job's stop takes as long as before. Three runs each, on four cores of a host with a load of 58 on 32, with two ranks and a store in a folder:

| seconds | 0.6.0 | with this, and the [new sweeps](what-a-job-needs.md) |
| --- | --- | --- |
| `suspend --wait` | 1.82, 1.87, 2.61 | 1.85, 2.24, 1.26 |
| `cancel` | 2.02, 1.52, 1.41 | 1.66, 1.89, 1.67 |

## Stories that fail under other draws

While this change had shifted the simulation's random draws, some tests with a fixed seed failed. A tester (a model) then ran them under other seeds.
Ten tests of `test_turns`, `test_slow_store`, `test_copies` and `test_notices` failed under some. Nine fail under the same seeds in 0.6.0, and the other is new. None lost work or was failed by the judge.

- Seven have a bound in seconds, or expect an order, that a drawn slow machine or a drawn delay overruns. Four suspensions all stored after 9.4 s, where 8 are allowed, on machines of 0.3 to 0.5 times the speed. A task left 8.5 s into a notice of 8. Copies came 31.9 s apart, where 30 are allowed.
- Three count saves within a fixed time, or assume which machines hold a copy, or that the first copy in the story is that of their own job.

So read such a failure's story before suspecting a change. Of 600 fresh seeds with `--copying`, `--slow-store`, `--spot` and all three, none failed.
