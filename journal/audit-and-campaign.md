# Judging the system from outside

## The problem

A right answer shows little. A worker released before its acknowledgement usually loses nothing, and a rollback that goes
one checkpoint too far recomputes the same bits. We needed a judge that sees such things in ordinary runs, and that
cannot share the system's mistakes. The audit was written apart from the code that it judges.

## Order without clocks

Merging all files by time was the obvious design, and was never built: a release follows its acknowledgement by well
under the tens of milliseconds by which hosts' clocks differ. So a fact about order is read from one file, and other
files only confirm that its claims are true. The coordinator writes `cleared`, `part` and `released` in the order in which
they happen, and the leaver's and the taker's files must hold the matching `gave`, `took` and `acknowledged`. Controllers
are ordered by their spell's number. Three checks are about time by nature and compare clocks.

The first histories could not support this. What had to be added at the source:

| missing | why it mattered |
| --- | --- |
| `cleared` and `part` in the coordinator | Nothing placed a release after an acknowledgement, except clocks. |
| the whole record in `inherited` | A leader killed between a commit and its note leaves a hole, which looked like a seat that nobody assigned. |
| `alive`, once a second | A killed or paused leader writes nothing, so the start of a leak was unknown. |
| a digest in each `offer` | It compares recomputed iterations across terms with no reference run. |
| when a client asked | With threads, the order of answers alone does not show a stale one. |

One process reads a job at a time, and folds each worker's iterations into runs. That took 63 s and 295 MiB for 15.7
million lines in 44,220 files, at a load average above 100, so the process pool that was planned was not built.

## Can it fail?

Each check has at least one violation forged into a real history. One forgery got through: the first draft excused any
leaver once its coordinator had handed over, so a member freed with no release passed. The excuse was needless, and went.

Forgeries test the checker against its author's idea of a bug. So three rules were also taken out of the real system, each
under a short campaign:

| rule taken out | the audit | the clients |
| --- | --- | --- |
| keep a leaver until its blocks are acknowledged | `released-after`, 35 of 106 releases | nothing: all 4 answers were right |
| restore the newest checkpoint | `rollback`, 7 terms | 3 jobs completed, and 1 never did |
| a repeated key has no effect | `request-once`, 21 times | a job pinned at an overtaken size |

The second passed a first run of 20 faults, which all struck before any job had two checkpoints. A short campaign is a
smoke test only.

## What it found

The campaigns found no broken promise. Both real breaches came from reading the promises against the code, and then
writing the one scenario.

**A missing checkpoint folder became a new, empty store.** The directory store took care to call a moved or unmounted
folder unreachable, by looking for its `.drafts`. But opening the store made that folder, and every term is fresh
processes. One killed worker during the outage made the job discard its saved checkpoint as damaged and start from setup.
The answer would still have been right; `rollback` flags it. Stores are now founded once, and opening creates nothing.

**With no controller, a job that did no work kept its machines.** "Serves a job with a live coordinator" was taken
literally. A job that had finished computing waited for ever for its last checkpoint to be recorded, and one with a frozen
machine probed the others until `stall_s`. Both were still billed when the trial gave up after 200 s. Machines now stay on
only while iterations end, and those cases take 91 s and 110 s. The price is the unsaved work.

**A coordinator lost while its successor waited cost up to 15 s.** The controller gave the successor 2 s to speak, and
suspended even that deadline for 15 s after any takeover or pause. It showed as 18 rollbacks of 605 with the cause "no
coordinator in charge was heard from in time", in a campaign that passed. The 3,000 faults after the fix had none.

**Recovery on S3 missed 1 s on a busy host.** A fresh process's first S3 request cost 84 ms of CPU and its next 2 ms, and
the coordinator and then each worker paid it in turn. Small checkpoints are now restored through the coordinator.

| SIGKILL to a finished iteration, median and worst of 30 | before, load average 89-158 | after, 53-82 |
| --- | --- | --- |
| 16 workers, embedded | 0.50 s, 0.71 s | 0.22 s, 0.51 s |
| 16 workers, replicated | 1.10 s, 1.50 s | 0.27 s, 0.41 s |
| 120 workers, replicated | 1.66 s, 2.03 s | 0.49 s, 0.71 s |

The embedded row halved too, so much of the gain is the quieter host. The gap between the stores fell from 0.60 s to 0.04 s.

**Free ports were drawn twice.** Two clusters started in the same second drew the same port. One cluster could do that to
itself too, since its services and its stores drew from overlapping ranges before either was bound. The ranges are now
apart. Two clusters can still collide, and `up` then says so.

## Aiming

A blow is aimed by waiting on the API for a handoff, but it counts only if the coordinator's lines put it inside one. Of
blows to seats and machines 85% are aimed, and about two thirds of all land inside. Iterations are 0.06 to 0.24 s of sleep, so a
handoff lasts some tenths of a second.

Among so many kills a needless rollback cannot be told from a needed one. So one run dealt 44 faults to controllers,
stores and the cloud, and only two brief ones to machines: 61 jobs, and no rollback.

## Not covered

The campaign runs on one host. It cannot cut a controller off from some parties and not from others; pausing two etcd
members stands in for losing the store. Killing a process does not drop its unsynced writes.
