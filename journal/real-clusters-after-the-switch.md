# What the switch to processes broke on real clusters

The tests of real clusters had only ever run blocks as greenlets. This entry records what failed when every block became a process, and which
failures were the system's. No answer was wrong. All figures are from five cores of one busy host.

## Faults of the system

| symptom | cause | change |
| --- | --- | --- |
| Nearly every fault test timed out. At 20 times real speed, 24 tiny ranks saved every 15 to 30 s, and not twice a second. | Saving a rank costs tens of milliseconds however small it is, and the budget for that did not follow the cluster's speed. | [The fixed cost has a share of its own.](save-interval.md) Such a job now saves about every 2 s. |
| A job that writes no file failed when its machine's disk filled. | Each checkpoint leaves a small record in the rank's journal, and a full disk there counted as the job's own failed write. | The checkpoint waits for room, as it does for a full store. |
| Under a limit of 64 open files, attempts failed for ever with `Bad file descriptor`. | A rank's channels are descriptors 900 and 901. | Under 1,024 the agent starts nothing, and names the limit. |
| A replay's fault that was aimed at a handoff never fired. | The new map used to be announced an iteration ahead. Now it begins at the hold, so the first report of the switch already had the new size, and looked like no resize. | The controller takes the old size from the tasks, and not from the report. |
| On a busy Garage, `delete` returned before the space was free. | Images are many more objects than states, and the client waited for only one request of 4 s. | It repeats the request for up to 20 s. |
| A late job that was resumed and cancelled at once had no verdict. | Seen twice, and inferred from the code: the new attempt's first loads, which are too rough to call a young job late, replaced it. | The verdict stands while the slack is negative. A first fix covered only the policy's path, and missed the stop's. |

## Tests that had lost their meaning

**A sleep is no longer work.** Test jobs slept in place of computing, and the sleeps of a worker's ranks now overlap. Most tests would still have passed, but with
iterations several times shorter and nothing to rebalance. So their sleeps [hold the core's turn](turn-of-a-sleep.md), as a replay's do.

**Work is processor time.** Greenlets were timed by the wall, so on a busy host a job's baseline grew with its delays. Now it looks late, and rightly
does not shrink. Three tests that wait for a shrink failed after 120 to 150 s beside others, and passed in 20 to 40 s alone. They now run alone.

**Images do not fit a small disk.** The tests of full disks had 8 to 48 MiB, and a first checkpoint brings over 100 MB of libraries. Larger disks would have
lost their exact margins, such as room for just two checkpoints. So they keep their sizes with `state_only`, and two also run with images.

**Damage missed its mark.** Tests removed "the largest object" of a checkpoint, which parity now rebuilds, and so no error came. They now ask the manifest.

**A process id is the rank's own.** A script that had a step write down its child's id, and later looked for that id on the host, found a kernel thread.

## The restart after a lost variable

It is gone, with the jobs that kept one size. Two restarts from `setup` remain: over an earlier release's checkpoint, and over a file that ranks wrote in
parts. One such line used to turn off three of the audit's checks for the job's whole history. The audit now counts the restarts before each attempt, and
compares saves and deletions within one count. Each cause is accepted once. Four forgeries hold it to that.

A job that keeps everything on `self` has the same digest at every iteration, so `same-bits` passed on no evidence. We could have compared what it printed, but
a deterministic job may print timings. Instead the coordinator marks such checkpoints, the audit counts only the results that clients fetched, and an
expected digest without an expected result fails.

## The replay

`workloads/desk.json` has 8,256 blocks on 360 workers, which as processes would take about 80 GiB. Each rank now computes a run of neighbouring blocks, with
8 ranks for each worker of the fixed size. That number is a multiple of the workers, so at fixed size each worker has exactly the blocks that the
yardstick assumes. The reference answer used to come from `ebbtide.run`, which would start as many processes again. It is now a plain loop, which also shares no
code with the runtime.

Two of that workload's jobs, cut to 100 iterations and replayed once at real speed, ran as 64 and 96 ranks. Both were right, and the worse stretch was 1.08.

An unchanged program cannot ask its worker for a turn. We could have had the tracer time its calls of `nanosleep`, but that would put a rule for replays on
every program's path. So programs are replayed only with real computing.

## The campaign

Three jobs in ten are now an mpi4py program, compared with `mpiexec` by output and files. Two lanes of faults watch the histories, and strike as a hold or a
restore begins. The campaign fails unless faults fell in each phase for each kind of job.

| faults that fell in, by the tasks' histories | Python jobs | programs |
| --- | --- | --- |
| a drain or capture for a move | 1 | 3 |
| a drain or capture for a save | 5 | 3 |
| a restore | 32 | 12 |

That run had embedded stores, five jobs at a time and 201 faults, of which 108 fell in a handoff. Ten jobs ended right, and the audit held on 32,979 facts.
It found two mistakes in the campaign itself. A job that was meant to keep only its state seeded NumPy's generator, so `--from` rightly refused it. And no kill of a single rank
landed, since a rank's tracer is a thread of the worker. That now fails the campaign too.

Two runs with `--sharing` had 150 faults and 12 jobs each. No answer was wrong and the audit held, but both failed their checks of coverage. In the first no job
shared a core: at five times real speed, a start and frequent saves take more than the 10% of slack. In the second, with a stretch of 3,
one job shared cores, but no worker was struck while it waited for one. Each run also missed a move's drain for one kind of job. Faults on shared cores are
therefore hardly tried with processes; that needs the usual ten jobs, on more cores.

The runs also showed a cost. A completed job kept every stream of pages that its last images referred to: up to 1 GB, for 24 ranks with 10 MB of state.

## Why so few jobs shared cores

The guess above, that it needed more cores, was wrong. We recorded the policy's reasons in a further run, and found three causes.

1. **The jobs were late.** They last under a minute, and on starved cores one rollback cost up to 25 s. Two of three took 5 and 19 times their fixed-size time.
   A late job rightly keeps whole cores.
2. **The one with slack shrank to a single whole worker,** which at a stretch of 3 costs about as little as sharing.
3. **[Sharing waits for slack of four times the job's start.](one-core-hosts.md)** A first start took up to about 10 s here, and the median move 1 to 3 s. So the rule is now
   more cautious than it was meant to be. We kept it, since it delays a job only once, and we had no quiet fleet on which to see who would be late without it.

With `--slack` the sharing jobs have a stretch of 8 and at least 4 workers. So they narrow and spread on shared cores, and only a pin widens them.
The checks are the same, but the workload is easier: it avoids the third cause, which is the system's, and pins at 2 or 3 workers are refused.
It at first replaced the jobs with default limits. After an independent review (by a model), plain `--sharing` has those again. **It had not passed since ranks became processes.**
Each run had embedded stores and five busy cores.

| seed | options | faults | jobs checked | verdict |
| --- | --- | --- | --- | --- |
| 4101 | `--jobs 5` | 200 | 12 | **failed** its coverage: it reached no program, and read no job with restored variables. No answer was wrong, and the audit held on 38,624 facts. |
| 4102 | `--sharing --jobs 6`, with a stretch of 3 | about 32 | | stopped after 100 s, once it had shown the causes |
| 4103 | `--sharing --slack --jobs 8` | 300 | 14 | clean, on 56,819 facts. Eight jobs shared cores, and each of the seven aimed faults struck 4 or 5 times. |

We also ran two jobs that really compute, with a serial phase, on quiet cores at real speed and the default stretch, once. The Python job began to share within 50 s, and
widened from 2 workers to 4, on a claim of 1.5 cores. An MPI program of two ranks had not begun after 140 s. It gained only 3 s of slack in 100 s, where the
stretch allows 10, and we have not found why.

## A head start for long jobs

The third cause above is a rule of the policy, and the campaign's jobs could never meet it. Among so many faults a job with default limits has no slack, so it shares only after
30 times its start. Twelve jobs that start at once on busy cores take 15 s each, and have about a minute of work. So the test asked for what the policy is meant to refuse.

| option | outcome |
| --- | --- |
| Price sharing by measured moves, once there are some | Not built. Moves took 0.1 to 0.5 s where starts took 14 to 20 s, so it would help. But it changes when every job of a fleet begins to share, and we had no fleet on which to measure that. |
| Add three long jobs with default limits | Not enough (seed 9103). They started in the crowd, and only one job shared. |
| **Also start them first,** and then the computing jobs, and hold the rest and the faults until those share | Chosen. Their starts took 1.1 to 1.4 s, and each aimed fault struck (9104). The other jobs, the faults and the checks are as before. On starved cores even a lone start takes 14 s, and the head start runs out (9108). |

Neither 9103 nor 9104 struck a program in the drain of a move, which is over before the usual lane has found its victim. A further lane now watches only for those, and struck 10 in 9107.
Beside another campaign, the watch for leaks blamed its cluster for the other's files. We infer a reused process id, since ids wrapped every 40 s. It now checks the process again after reading.

All runs had `--faults 300`, and all but the last shared their cores with other work. No answer that was checked was wrong, and the audit held in each run but 9106, which was not audited.
Those that [the stores](garage-under-load.md) stopped did not check their unfinished jobs.

| seed | options | code | faults | jobs checked | verdict |
| --- | --- | --- | --- | --- | --- |
| 9101 | | f6a29eb | 218 | 6 | **stopped:** a Garage node took over 180 s to catch up |
| 9102 | `--sharing` | f6a29eb | 301 | 8 | **stopped,** as above. No claim had changed when we looked, half way. |
| 9103 | `--sharing --embedded`, with long jobs | a991a9d | 300 | 37 | **failed** 8 checks of coverage, and the false leak |
| 9104 | `--sharing`, with the head start | 714df10 | 301 | 10 | **stopped,** as above |
| 9105 | | 714df10 | 300 | 12 | **stopped,** as above |
| 9106 | `--large` | with 8 workers for a refill | 118 | 1 | ended by hand, to fix Garage, whose nodes kept timing out |
| 9107 | `--large` | with shared calls, as c898d66 | 302 | 24 | **failed** only for [one slow refill](bugs/garage-refills-slowly-under-writes.md). It met its coverage, on 97,084 facts. |
| 9108 | `--sharing` | c898d66 | 300 | 39 | **failed** 2 checks of coverage: no fault struck a Python job's floating ranks, and no holder lost its core. Six jobs shared cores. |
| 9109 | on 16 cores that were idle | ff64bb5 | 300 | 33 | clean, on 94,287 facts |

## Coverage that was left to chance

We ran seed 9108 again, on ten cores of its own, to see why it had failed. It met the two checks that it had missed, and failed another. There were two causes.

**The first jobs paid for a compiler.** A fresh checkout builds the message library on first use. That was 3.1 s of their starts of 5 s, so they shared only after 150 to 180 s,
which is all of the head start. A wheel brings the library, so the campaign now builds it first.

We also tried pricing sharing by measured moves alone, and **left the policy as it was.** In simulation with starts of 5 s, the bill went from 275 to 276 for `desk.json`,
from 279 to 276 for `desk-faults.json`, and from 8,937 to 8,967 for `thrash.json`. The second one's worst stretch rose from 1.017 to 1.047. With usual starts the first two did not change.
And the estimate would be too low: one job's rebalances took 0.03 to 0.07 s each, but its first four moves on shared cores took 1.0 s in all.

**The campaign demanded faults at which it did not aim.** The checks, limits and jobs are unchanged. A model that had not written these changes reviewed them.

| demanded | why it could be missed | now |
| --- | --- | --- |
| A takeover as a claim changes | The lane watched for 5 s in every 40, and missed some 40 changes. | It watches until it has struck. |
| A holder loses its core | Any holder was struck, though only another job's worker can take its core. | It prefers a holder for whose core another job waits. |
| A fault on a Python job's floating ranks | The program drew 10 of the 12. | The job that has been struck less is next. |
| A fault in a Python job's drain for a move | Only programs had a lane for that, and one such fault fell. | Each kind has a lane. |

The review found that faults at moves and claims displaced others from the 300. They are now counted besides.

All runs had `--faults 300` and ten cores, with other work on the host's remaining ones. Each seed above 9200 was run once.

| seed | options | code | faults | jobs checked | verdict |
| --- | --- | --- | --- | --- | --- |
| 9108 | `--sharing` | 1ee019f, before these changes | 302 | 31 | **failed** 1 check of coverage: no takeover as a claim changed. No answer was wrong, and the audit held on 162,339 facts. |
| 9201 | `--sharing` | 1d9f813 | 322 | 33 | clean, on 168,426 facts. Ten jobs shared cores. Only 2 faults struck a Python job's floating ranks, and 1 a program's drain for a save. |
| 9202 | `--large` | 1d9f813 | 311 | 19 | **failed** 1 check of coverage: [no fault struck a program's drain for a save](bugs/campaign-can-miss-a-programs-save.md). No answer was wrong, and the audit held on 85,001 facts. The longest refill took 96 s. |
| 9203 | | 1d9f813 | 313 | 29 | clean, on 105,342 facts |
| 9204 | `--sharing` | 265f1f4 | 321 | 27 | **failed:** a Garage node [had not refilled](bugs/garage-refills-slowly-under-writes.md) in 180 s. No answer was wrong, coverage was met, and the audit held on 154,406 facts. |

Only 9204 has run on the later changes to the allocator and to `ebbtide.run`. In 9108, one Garage node set aside the database of its old disk as unusable, and refilled it.
We did not find why; the campaign may have copied that disk before the paused node had quite stopped.

## With lanes for saves

These are all the runs since. Each had `--faults 300`, a seed that was used once, and eight cores of a busy host, at times beside some tests. From 9302 on, saves [have lanes of their own](bugs/campaign-can-miss-a-programs-save.md),
and clients read unfinished programs. No answer that was checked was wrong. A run that was ended for want of disk was not audited, and did not check its unfinished jobs.

| seed | options | code | faults | jobs checked | most disk | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 9301 | `--embedded` | abf83d3 | 308 | 36 | 7 GiB | clean, on 99,729 facts |
| 9302 | | c25760e | 319 | 18 | 19 GiB | clean, on 76,746 facts |
| 9303 | `--sharing` | e8ffb20 | 326 | 16 | 17 GiB | **ended** for want of disk, after its last fault. It **would have failed** 2 checks of coverage, `freeze_suspended` and `kill_agent`. Four jobs shared cores. |
| 9304 | `--sharing --head-start` | 9b52c28 | 330 | 41 | 22 GiB | clean, on 183,097 facts. Eight jobs shared cores. |
| 9305 | `--large` | 14b850f | 211 | 6 | 32 GiB | **ended** for want of disk |
| 9306 | `--large --embedded` | | 0 | 0 | | did not start, since those options do not go together |
| 9307 | `--sharing` | 14b850f | 318 | 17 | 26 GiB | **ended** for want of disk, near its last fault. It **had missed** 2 checks of coverage: `freeze_floating`, and a fault on a Python job's floating ranks. Nine jobs shared cores. |
| 9308 | | 38789f6 | 323 | 29 | 21 GiB | clean, on 116,720 facts |
| 9309 | `--sharing` | dc50cfe | 322 | 25 | 20 GiB | **failed** 2 checks of coverage: `kill_agent`, and no holder lost its core. The audit held on 119,195 facts. Ten jobs shared cores. |

## With overtime for shared cores

Each had `--faults 300` and a seed that was used once, on a host with about three runnable threads to a core. No answer that was checked was wrong.

| seed | options | code | cores | faults | jobs checked | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 9310 | `--large` | 637d5ffb | 16 | 325 | 23 | clean, on 99,477 facts. It filled 51 GiB. |
| 9311 | | 2c1f0897 | 6, beside tests | 332 | 18 | **failed** 1 check of coverage: 126 faults struck in mid-handoff, and 128 were needed. The audit held on 90,952 facts. |
| 9312 | | just before a93f50cb | 12 | 329 | 22 | clean, on 99,617 facts |
| 9313 | `--sharing`, most jobs with slack | a93f50cb | 12 | 0 | 0 | **ended** after about 7 s with no message, while its cluster ran on. [A likely cause](bugs/run-crashes-its-caller.md) was found later. |
| 9314 | the same | a93f50cb | 12 | 601 | 22 | **failed** 1 check of coverage: the computing Python job never shared. The audit held on 164,748 facts. |
| 9315 | `--sharing --slack` | just before 4341a3aa | 12 | 337 | 38 | **failed:** only 116 faults struck in mid-handoff, and seven machines leaked for 252 to 283 s. For 220 s of the run no process wrote any event and the campaign's monotonic clock stood still, so the host seems to have been suspended. Every fault on shared cores struck. |
| 9316 | `--sharing` | just before ece08aa0 | 12 | 600 | 28 | **failed** 2 checks of coverage: the computing Python job was never struck as it floated, and no holder lost its core. The audit held on 175,338 facts. |

## With an opening

The campaign now [brings its moments about](bugs/sharing-campaign-misses-its-coverage.md). Each run had `--faults 300`, a seed that was used once, and eight cores, at times beside some tests.
The host had two to eight runnable threads to a core. No answer that was checked was wrong.

| seed | options | code | faults | jobs checked | most disk | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 9317 | `--sharing --embedded` | 7f084bf7, with the head start of ed243df4 | a few | 0 | | **ended** by hand, once it had shown the causes. Two of the three long jobs had not shared after 310 s, and both computing jobs had ended before the first fault. |
| 9318 | `--sharing --embedded` | 7f084bf7, with a first form of the opening | 367 | 30 | 11 GiB | clean, on 126,395 facts. Three faults struck one job within a second, so victims are now given rest. |
| 9319 | `--sharing --embedded` | 7f084bf7, with the opening | 367 | 34 | 9 GiB | clean, on 120,203 facts. Each kind of fault on shared cores had struck within 110 s of the first. |
| 9320 | `--sharing` | the same, on a later trunk | about 140 | 1 | 9 GiB | **failed,** and was ended by hand: [a client's `ebbtide.run` raised](bugs/run-fails-during-another-threads-import.md). The hypervisor took up to half of the processors. The Python job, then three times as heavy, had no slack for 120 s, and meanwhile the long jobs spent theirs. So it is heavier now. |
| 9321 | `--sharing` | with those changes | about 230 | 2 | 16 GiB | **failed,** and was ended by hand: [another program took a dead controller's port](bugs/stranger-on-a-port-fails-calls.md). No holder had lost its core either, since the faults began before the long jobs were neighbours. So the opening now waits for that. |
| 9322 | `--sharing` | f092c978 | about 30 | 0 | | **ended** by hand. The opening had taken jobs in mid-move for neighbours, so no worker was waiting for a core when the faults began. |
| 9323 | `--sharing` | with that mended | about 25 | 0 | | **ended** by hand. The Python job had stopped sharing again while the long jobs became neighbours. So the computing jobs now start last. |
| 9324 | `--sharing` | 7f4a10d0 | 367 | 31 | 23 GiB | **failed:** [four keys of deleted jobs were still listed](bugs/garage-lists-deleted-keys.md). It met its coverage as then counted, and the audit held on 158,886 facts. But holders lost cores only in the opening, which no longer counts. So that lane now goes first. |
| 9325 | `--sharing` | with that change | 361 | 27 | 23 GiB | **failed** 2 checks of coverage, `kill_floating` and `freeze_floating`. The audit held on 148,580 facts. Eight jobs shared cores. |
| 9326 | `--sharing --embedded` | with the pauses of floating ranks first | under 150 | | | **ended** by hand, for want of time. Each kind of fault on floating ranks had struck, and a core had been lost, within 15 s of the first fault. |
