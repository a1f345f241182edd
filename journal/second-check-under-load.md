# The check under load, with every job as processes

Since [the first check](first-check-under-load.md), the old runtime has gone, jobs share their stored libraries, and the store's totals are kept as running sums.
A checker that wrote none of this (a model) listed the promises again, and repeated the method with fresh seeds. No answer, file, log line or exit status was wrong, and nothing saved was lost.

## Changes to the checker

- The former greenlet job runs as processes, under all its old checks, and those on logs and saved files too.
- Clients also cancel and delete live jobs. A listing of the store shows which jobs shared their libraries. At the end no library may be left, and the totals must be true.
- Three allowances went beyond the manual, and were narrowed or dropped: that `logs` may fail near a failover, that the controller's part of a log may lack lines, and
  that a job may switch to shared mode after it has saved the step that needed that.
- It caught all of 18 deliberate changes to a record.

## Runs

Each had 180 s of faults, on three to eight cores that other work kept busy.

| commit | stores | jobs | deletions of a job that shared libraries | checks held | broken |
| --- | --- | --- | --- | --- | --- |
| 9ccc7415 | embedded | 27 | 11 | 121 | |
| 9ccc7415 | replicated | 23 | 6 | 120 | saves; progress |
| 9009be0f | embedded, two jobs at a time | 41 | 12 | 109 | coverage |
| 9009be0f | replicated, two at a time | 17 | 10 | 105 | saves; progress; coverage |
| 6cb7963f | embedded, with `down` | 44 | 15 | 125 | coverage |
| 6cb7963f | replicated | 34 | 7 | 124 | preemption; a repeat; the load, which held back jobs for lack of disk |
| e2bb5508 | embedded | 37 | 20 | 121 | preemption, falsely |
| b3275089 | replicated | 25 | 6 | 124 | a missing job, falsely |

"Coverage" means that a run lacked a case, such as a rollback after such a deletion. Other runs had each.

## What broke

1. **[First checkpoints are slow on a busy Garage](bugs/first-checkpoint-is-slow.md).** Every true break of saves, progress and preemption came during one. A first guess blamed the load's own relays
   to the store, but a run without them was no faster.
2. **A repeat after a deletion differed from its first answer** in its times. The two were made a moment apart. That is fixed.
3. **The checker raised two false alarms,** and was left as it is. It blamed a notice of preemption for a switch to shared mode. And it took a refusal that
   rightly stayed refused, after the job's id was used again, for a lost job.

## What is not proved

The limits on time were never tried on quiet cores. With about eight jobs at once, the bound on the allocator's pass and large batches of rollbacks
were not reached. The first check's other gaps remain.
