# A takeover at full size, and a leader with a backlog

## The problem

With 1,200 jobs on 3,000 stand-in machines, jobs iterated again 30 to 35 s after the leader and a twentieth of the machines had died. One run accepted only 3,800
submissions in 12 minutes. In another, one job seemed never to recover.

All runs here are of `python -m benchmarks.controller_scale crowded`, once each, on four cores of a 32-core Xeon VM at load averages of 60 to 110. Three controllers,
etcd, Garage and the stand-ins shared those four cores, so the times are longer than [the earlier ones](bounded-passes.md), and a few seconds between two runs mean little.
The leader was sampled every 8 ms of its processor time, and its history gave the order of events.

## The job that began no new attempt

It was the benchmark's mistake. It took every job with a task on a dead machine for broken. A job that loses only workers that are joining declines that assignment, and runs on.
Two runs had 6 and 15 such jobs. In the first, the history showed "a newcomer was lost" for five, and the controller had no task of the sixth on a dead machine.
The benchmark now tells these apart. They had also raised its allowance of rollbacks, so it is stricter than before.

## Submissions

We suspected the queue's order, fair share and quotas. **They were not the cause.** The busy leader accepted 7 submissions a second, in half a minute in which tests shared its cores, and spent under 1% of its time on them.
Each makes three changes to the core in a row, and each change waited in one inbox behind a second or two of reports. Changes and reports now take turns.
With that and the rule for a swamped leader below, 10,000 submissions took 201 s.

The profile of that run then showed one scan of all jobs in each submission: the check for room built the archive's view, and did not use it. It took 6% of the leader's time.

A pass still put the whole queue in order, which takes up to 0.1 s for 10,000 jobs. With over 1,000 jobs out of sight, that is now done every 5 s, in a step of its own.
The price is that a new job, or a new priority, may take that long to get its place. Keeping the order incrementally would avoid that, but each owner's use changes with time.

## The takeover

`--crash-only` has no queue. Each row adds to those above it.

| change | a standby leads, s | jobs iterate again: median and last, s |
| --- | --- | --- |
| None, in two runs | 8.1, 8.6 | 49 and 54; 43 and 54 |
| A standby accepts links from 1.5 s into the leader's silence | 8.4 | 34 and 39 |
| A swamped leader puts off policies and passes. A machine that the cloud does not list has only 3 s to dial | 9.1 | 35 and 44 |
| Its passes serve only recoveries, and handshakes get a third of a busy loop | 9.8 | 26 and 33 |
| The standby reads the records early, and the store is searched as soon as a coordinator is lost. **With 10,000 queued jobs** | 12.7 | 31 and 34 |

- **Handshakes were the first bottleneck, though they were a tenth of the profile.** One was served in each turn of the event loop, and turns took 7 ms or more. One coordinator
  was unheard for 30 s. Links that a standby holds cost nothing while all is well, since peers dial standbys only when they hear no leader.
- **Putting off passes gained nothing by itself.** Any rollback asked for an urgent pass, and that granted a hundred resizes too, each of which brought more reports.
- **Jobs whose coordinators had died came last,** by 8 s. Their search of the store began after the roll call, and a second roll call followed.
- **Each agent's list of packages cost a scan of all machines.** The stand-ins send none, so no run showed it; we found it by reading. Its gain is not measured.
- An early copy of the records is used only if its digest is still the store's, so a leader that was merely slow costs one wasted reading.

| not built | why |
| --- | --- |
| Links to every standby at all times | It triples each peer's connections, to gain what the lease's 6 s already allow. |
| A standby that follows an etcd watch | Reading during the lease gains as much, with no second path by which records reach a controller. |
| A shorter lease | A busy leader's loop has stalled for seconds. |
| `status` from the last committed state, without waiting | It would meet the target for `status`. But a job's iteration and meters could then fall between a list and a status. |
| Batches of 24,000 tasks for rollbacks, not 8,000 | It should save about 4 s, and double the slowest pass. Its one run shared its cores with a campaign, and no batch filled. |
| Less effort in a pass | About 0.13 s of a pass is spent before it decides anything, so smaller passes would resize fewer jobs a second. |

## Other runs of the final code

[Performance](../docs/performance.md#the-controller) has one run of each size, at load averages of 150 to 230. These two are left out there, since other work used the same four cores throughout.

| run | beside it | slowest pass | `status` at p99, by phase | every job iterates again |
| --- | --- | --- | --- | --- |
| 400 jobs | three test clusters that had been left running | 0.54 s | 41 to 1,397 ms | 16 s |
| 1,200 jobs, `--crash-only`, with batches of 24,000 tasks | a campaign, which starved the stand-ins | 1.38 s | 183 and 1,702 ms | 56 s |

The slowest pass is no better than before. The recovery of 1,200 jobs fell from 54 s to 31 s on this host. The earlier 35 s were on 12 cores of another processor, and do not compare.

## What is left

[Later work](takeover-in-fewer-rounds.md) built the status that does not wait, and the larger batches.

The profile is flat. In a recovery, reports and links take about 45% of the leader's time, and eight batches of rollbacks follow one another at 1.3 s each, of which planning
is 0.5 s. `status` waits for the commit of any job that a step has changed, so its p99 follows the length of a step. Both need the links, or the allocator, in a process of their own.

Each search of the store makes two listings that are usually empty, and the S3 client confirms an empty listing by reading up to 1,000 later keys. That is probably why searches are slow.
