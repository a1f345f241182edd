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

## A second look

At the end the checks were themselves checked: the history of every fault test was read for loosening, and the promises
were read against what holds them.

| change to a test | finding | outcome |
| --- | --- | --- |
| 35afb34 cut the test of a missing Garage node to one small write and read | Loosened. The old test failed with a paused node: no absence was confirmed in time. | The system was fixed and the test restored, in bb52385. |
| da8923a let a leader that is cut off from the cloud count as caring for machines | Loosened, and needlessly. | Restored in 1573923. |
| 71ca604 stopped demanding exactly three recorded losses in row 9 | Three was wrong as a lower bound, but the upper bound went too. | That is back, in fe6bc20. |
| 56cb61e and 12a94d7 made the judge follow "machines stay on only while iterations end" | Stricter on leaks. One excuse is new, as the rule demands: a term that stood still for a minute with no leader. Any other power-off lost its excuse. | Kept. |
| 7359adc let a simulated job fail after `max_rollbacks`, as it added fiercer storms | That is the product's rule, and each such rollback still needs a fault. It was used once in 120,000 seeds. | Kept, and now documented. |

The campaign had two blind spots. It compared results by `repr`, which rounds and abbreviates arrays; states were exact by
their digest, but a slightly wrong gather would have passed. It now compares bytes (2dc67f4). And its blocks are smaller
than the 1 MiB at which workers reserve memory, so we ran it once with only `Churn` jobs of 160,000 and 400,000 words.

| run, each with a fresh seed and made once | commit | faults | in mid-handoff | jobs, all right | finished changes; of those, in waves |
| --- | --- | --- | --- | --- | --- |
| blocks of 1.3 and 3.2 MB, `--seed 7741 --faults 150 --jobs 3 --gap 1.5` | a2c6c33 | 151 | 100 | 17 | 182; 33 |
| `--seed 58213` | e42158c | 1,000 | 658 | 65 | 798; 5 |
| `--seed 90417` | bb52385 | 1,000 | 648 | 72 | 826; 3 |

No check was broken. The short run still counts as failed by the campaign's own rule, since `keeps-running` found nothing
to examine in it. The second full run was made because the rule for Garage's absences had changed. A soak of 100 s on that
commit spoilt 11 Garage disks and kept all 757 confirmed writes.

A throwaway script that shares no code with the audit read the three raw histories too. It recomputed `Churn` in plain
loops with no engine, and the solvers in one process, and matched the bytes of every result that a client was given. It
found one map for each of 32,299 iterations, a taker for each of 19,069 acknowledgements, and none of 1,563 terms beginning
before a save that a client had been told of.

In the two full runs, some job went 10 and 12 terms in a row without a save. So they say nothing of whether the default
`max_rollbacks` of 10 would have let every job finish.

## Large state

Larger blocks alone do not reach the code for large state. On one address every link counts as local, so nothing uses TLS,
no wave is planned for a network and no upload is paced. Namespaces would cure that, but need privileges. Linux dials all of
loopback from 127.0.0.1, so a host lent at 127.0.0.5 already looks remote, and `--large` lends three.

The first run showed that the aim was too coarse as well. Of 121 faults 77 fell in a handoff, and none while a block was on
its way, which takes milliseconds; by the new rule that run failed. A lane that watches the workers' histories for `gave`,
and signals the giver or the taker itself, brought that to 31 within a host and 31 between hosts, of 401.

The histories show moments, and not code. So that second run (`--seed 98442`, at da33823) used a copy of the source with
counters in it:

| path | times taken | cut short |
| --- | --- | --- |
| a parcel read under TLS | 5,027 | 22 |
| a parcel read in the clear | 2,587 | 6 |
| an upload by a worker to another address | 624 | 184 |
| a connection held to "yield", and to "crawl" | 1,175 and 651 | |
| large buffers that had been reserved, and that had not | 4,830 and 1,122 | |
| a move split into waves | 451 | |
| a map rearranged into one region a host | 38 | |

Four more trials were each made once, with scripts that were not kept. None found a fault.

| trial | why | outcome |
| --- | --- | --- |
| The campaign, on a copy of c9c25b4 whose controller gives way at every slice, often for 2 ms, and slows its beats from 20 peers | With 20 machines its work seldom needs a second slice. | 600 faults and 37 jobs; nothing wrong |
| Large state under 74 drains and long notices, and no other fault, at 98f89f8 | Among kills, a needless rollback cannot be seen. | 23 jobs, 76 moves of a coordinator, no rollback |
| 20,000 random resizes through the planning of regions and waves | An error there would recur in every term. | Each ended, and left every worker a block. Timings of exactly zero for all blocks do divide by zero, but no clock gives those. |
| A cluster of 4b9d58f with 12 completed, suspended and running jobs, killed and started on later code | Stored formats must stay readable. | On embedded and replicated stores, at 8c64057: no stored field of a job or a gauge was lost, keys kept their effect, and every job had the right bits. |

The one fault came from reading. An upload yielded to any queue, down to 0.5 MB/s a connection, and a leaver waits for its
upload. Behind a link that somebody else kept full, 256 MiB would have taken 268 s, which outlasts a preemption notice.
Since 98f89f8 yielding alone cannot stretch an upload beyond a minute.

The allowance for a listing that lags a deletion (3a1eb43) was sound for Garage, and only the two sweeps read listings: each deletes
what it finds, under keys that are never used again. But the test gave the folder store the same allowance, and would have
passed a key that was never written. Since 23e2480 it does neither.

## Runs on the way

None of these had a wrong answer, a stuck job or a broken check; [two others failed](#two-campaigns-that-failed).
The current runs are in [the measurements](measurements.md#fault-campaigns-and-recovery).

| campaign | commit | faults | in mid-handoff | jobs |
| --- | --- | --- | --- | --- |
| `--seed 1`; `--seed 3 --gap 0.8`; `--seed 6 --gap 0.2` | before e42158c | 1,000; 1,000; 1,001 | 625; 643; 661 | 64; 132; 49 |
| `--seed 92670` | 4380dd0 | 1,001 | 675 | 56 |
| `--seed 24045` | 138ea95 | 1,002 | 672 | 76 |
| `--seed 81412` | cffb138 | 1,001 | 650 | 69 |
| `--seed 51042` | 8c64057 | 1,001 | 656 | 59 |
| `--seed 64445 --large --faults 600 --jobs 4 --gap 1.5` | 09ea8b7 | 600 | 386 | 22 |
| the same, `--seed 85339` | 138ea95 | 600 | 404 | 21 |
| the same, `--seed 21029` | cffb138 | 600 | 388 | 24 |
| `--seed 24369 --large --faults 400 --jobs 3 --gap 1.5` | 8c64057 | 402 | 260 | 12 |
| `--seed 65441 --max-rollbacks 10 --faults 500 --gap 2` | 09ea8b7 | 500 | 326 | 179 |
| the same, `--seed 75064` | 138ea95 | 501 | 339 | 195 |
| the same, `--seed 87393` | da85411 | 501 | 334 | 200 |
| `--seed 47952` | da85411 | 1,000 | 655 | 57 |
| `--seed 25152 --large --faults 400 --jobs 3 --gap 1.5` | da85411 | 400 | 278 | 9 |
| the same, `--seed 75849` | eb9868c | 400 | 264 | 9 |
| `--seed 58245` | 55af494 | 1,001 | 639 | 61 |
| `--seed 21999`, which had failed | 55af494 | 1,000 | 638 | 64 |

With `--seed 65441` no job went more than 4 terms without offering a checkpoint, so the default of 10 was never near. One more
such run (`--seed 54500`) reported nothing wrong but does not count: its logs were deleted by mistake before they were read.

## Two seeds that failed

The simulation passed 20,000 seeds from 83000000 at 138ea95, and 20,000 from 190000000 at cffb138. Of 20,000 from 294000000
at 8c64057, two broke the 120 s limit for leaks. Both were the system's fault, and [are fixed](leaks.md). After that, 100,000
from 830000000 passed at 8f345c2, with 432,018 faults, and 20,000 from 4226000000 at da85411, with 86,241.

## Faults inside the newer code

All at da85411, with one-off scripts that are not in the repository. Sleep stood in for heavy compute.

Neither the campaign's jobs nor, until `--chatty`, the simulation's made the four collectives an iteration from which speakers settle them
alone. The campaign also stores in S3, and never hangs the cloud. So its storm and clients ran twice more on embedded stores,
with 4 and with 12 slots a machine, and with the cloud paused now and then. The job made up to 12 collectives of every kind,
and changed its whole state before its first call. Wrappers inside the processes made checkpoints frequent, and dealt faults
of their own:

| path | times reached | faults inside it |
| --- | --- | --- |
| a checkpoint copied by a thread | 12,544 | 57 kills, and stalls |
| a copy's buffer given back | 29,810 | each overwritten at once, and half paged out |
| a write past the page cache | 4,109 | 27 kills, and 136 reports of a full disk |
| a speaker settles an iteration's later collectives | 51,994 | 7 kills, and stalls |
| a newcomer's warm-up | 4,663 | 90 kills, and stalls |
| a fresh map chosen | 380 | only the storm's |
| a released machine told to power off | 8 | only the storm's |

With 500 faults from the storm besides, all 186 jobs were right and the audit was clean. Two bugs planted as a control each gave
wrong answers in a run of 25 faults: running a block before its copy, and taking a buffer back early.

| further check | outcome |
| --- | --- |
| The clients' records of those two runs and of the three campaigns at that commit, judged without the audit. The engine of 86e397c recomputed each answer from its request | No violation in 452 jobs. |
| 5,000 seeds from 2396000000, with up to 8 more collectives an iteration | All passed, with 22,871 faults. |
| Objects of 60 sizes on ext4, tmpfs and ramfs; ext4 and tmpfs filled 12 times each | All read back whole. A full disk was reported as such, and left no draft. |
| No controller for 150 s, and no cloud for 150 s, under six jobs with iterations of 0.1 to 60 s | No rollback. With no controller the idle machine powered off after 89 s. |
| No cloud for 150 s, while a job waits for more machines | The idle machine powered off after 39 s. The audit failed `no-leak` at 121.7 s, since the paused cloud could not book that. |
| Completed, suspended and running jobs left by a killed cluster of 86e397c, on both kinds of store | All 18 were whole. Each unfinished one resumed at its saved iteration, and ended right. |
| Machines of 86e397c and of da85411 in one job | **Six jobs of seven failed for good:** all those with over three collectives. Links are now version 2. At 339556b the old machines were refused, and all seven were right. |
| A worker with about 30 MB of state, through 168 requests to resize and constant checkpoints | Address space, threads and descriptors levelled off. Resident memory crept from 301 to 455 MB, and at 86e397c from 233 to 397 MB. The cause was [a heap for each thread](newcomers-and-the-allocator.md#a-heap-for-each-thread). |

## Two campaigns that failed

At eb9868c, `--seed 21999` (1,001 faults, 670 in mid-handoff) broke `launch-once`: one token bought two machines.
The leader launched a machine just as everything
was being killed, and never recorded the reply. Its successor repeated the token, as it should. But the simulated cloud kept
its books in memory, so it had forgotten the token, and granted another machine. The first had died with the cloud before it
booted. All 57 answers were right, and every other check held.

The host was heavily overloaded by other work for most of the run, but that was not the cause. Losing a launch's reply and then
killing everything gave the same complaint at the first try, at that commit and at 86e397c.

The audit was left as it was, and the cloud was mended, twice:

| commit | design | outcome |
| --- | --- | --- |
| 55af494 | A file records what each token bought, and a restarted cloud answers with those machines. | A kill between that file and the history's line made the cloud name a machine that its history lacked, which fails `no-leak`. No campaign met this; holding the cloud there showed it. |
| 21aa5aa | An empty file claims each token before the books do, and a restarted cloud refuses any that an earlier run saw. | Both reproductions pass. The controller takes the refusal for a shortage, and tried a new token 5 to 6 s later. |

A seed does not fix a campaign's timing, so that 21999 passed at 55af494 proves little. The first reproduction is now a test in
`tests/faults/test_stores.py`, and fails without the fix.

At 55af494, `--seed 59592 --large --faults 400 --jobs 3 --gap 1.5` failed because `keeps-running` found nothing to examine: the
cloud refused no launch in any of five droughts. Its 402 faults, 274 of them in mid-handoff, broke no check, and all 9 jobs were
right. Nothing was changed for it, so it can happen again.

## The last check

Each seed was drawn at random, and run once. Sleep stood in for heavy compute. Nothing in this table failed.

| check | eb9868c | 55af494 | 21aa5aa |
| --- | --- | --- | --- |
| The run with 200 faults and more inside the newer code, on 4 slots a machine: seed; kills inside; jobs | 70522; 57; 83 | 99984; 71; 77 | 85192; 58; 59 |
| Jobs of that run and of the campaigns, judged from the clients' records without the audit | 149 | 211 | 110 |
| 20,000 simulated seeds, from | 4804000000 | 3325000000 | 6953000000 |
| 5,000 chatty ones, from | 8028000000 | 5955000000 | 3935000000 |
| Mutants caught, of 78 | 78 | 78 | 78 |
| Jobs left by a killed cluster of 86e397c, on both kinds of store, that kept their saves and ended right | 18 | 18 | 18 |

At eb9868c, through the same 168 requests to resize as above, a worker's resident memory went from 252 to 289 MB. It had not plainly
stopped growing.

Upgrades from 86e397c to 339556b's source were tried with `pip` and the command line, under running jobs, at five times real speed. All 19 jobs
were right, the audits were clean, and no machine or process was left.

| way | cost |
| --- | --- |
| As documented, on both kinds of store; or installing first, and then suspending and shutting down | No rollback. |
| Installing, and then `ebbtide restart`, on both kinds of store | The controllers refused every machine, and nothing was saved for about 105 s. Then each running job rolled back once, to its last save. |
| Installing, and restarting nothing | New machines were refused, and counted as failed boots. Jobs ran on the old ones. |

That showed two faults. The package still called itself 0.1.0, so `pip install` changed nothing unless forced, and no log said
why machines were refused. Both were mended at 55af494, where the documented way and `restart` were tried again, with 6 right jobs.

## Not covered

The campaign runs on one host. It cannot cut a controller off from some parties and not from others; pausing two etcd
members stands in for losing the store. Killing a process does not drop its unsynced writes. It damages no stored object, and
strikes a store member only about 40 times in 1,000 faults.

## As built for 0.6.0: the audit

With `history` set in the cluster file, every process writes down what it sees. Once the jobs have ended, copy all hosts' files into
one folder, compressed or not, and run:

```sh
ebbtide audit DIR            # a table of the checks; --json for scripts
```

It checks the history against [the six promises](../docs/architecture.md#the-promises), and shares no code with what it judges. It exits
with 0 if every check holds, 1 if one is broken or evidence is missing, and 2 if there is no history. `replay` always runs it.

- Histories are not synced to disk, so keep them on a disk that your power cuts spare. While that disk is full, each process
  buffers 16 MiB of events, and the audit reports any gap.
- The hosts' clocks may differ by 0.25 s.
- Floating ranks are judged by their processor clocks: in any 5 s, those of one machine may use no more than its cores.
- EC2 and Slurm keep no history, so there use `--skip no-leak`.
- It accepts a fallback from a checkpoint that a job could not read, unless a fault injector ran and does not list that damage.
- It accepts a fallback from a fast copy that an attempt reported as lost. If a fault injector ran, more of its holders must have been struck than it could spare,
  or a pause or a cut must have come since it was made. Otherwise every attempt must begin from the newest.
- A job may start again from `setup` once over an earlier release's checkpoint, and once over a file that its ranks wrote in parts.
  Every check holds before and after that.
- It believes each process about itself. Only the digests show that the bytes were right. A program has one only at its end, which is not
  compared if the program failed. That of a job with an empty `state` shows nothing, so only the results that clients fetched are compared.
