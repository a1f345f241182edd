# A takeover in fewer rounds, and a status that does not wait

## The problem

With 1,200 jobs on stand-in machines, the leader and a twentieth of the machines die at once. All jobs should iterate again within 15 s, and `status` should answer in 0.5 s at p99.
[The earlier work](takeover-and-backlog.md) left 25 s and 2.1 s. The steering by load came after it, so we measured first.

All runs are of `python -m benchmarks.controller_scale crowded`. A stand-in restores at once, so each time is the controller's part alone. `status` counts from when a standby leads.

| host | what it is |
| --- | --- |
| quiet | A 32-core AMD EPYC VM that ran nothing else. `SETTLE_S` was 10, so few jobs shared cores yet, and a dead machine hit few jobs. |
| busy | Five cores of a Xeon VM at load averages of 30 to 60, for three controllers, etcd, Garage and the stand-ins together. One run each. |

The new steering packs these jobs on 1,800 to 2,100 machines, not 3,000. With `--use 0.8 0.98` they keep about 3,000.

## Where the time goes

Seconds from the crash until half of the jobs that were hit, 90% and the last had passed each step.

| step | the limit | quiet: 3,163 machines, 222 jobs hit | busy: 1,784 machines, 512 jobs hit, 10,000 queued |
| --- | --- | --- | --- |
| A standby leads, and has recorded that | 5.3 | 7.0 | 8.4 |
| The losses are recorded | 6.0 | 9.0 | 11.3 |
| The jobs are rolled back and placed | 6.7 | 10.6, 10.6, 10.6 | 16.6, 16.6, 18.3 |
| **They iterate** | **7.2** | **11.2, 11.4, 11.5** | **19.1, 19.4, 19.5** |
| `status`: median, p99 and worst, in ms | | 18, 82, 111 | 36, 255, 1,857 |

The quiet column is the median run of three. The limit is for it, with one core for the leader, and counts no waiting but the lease. Its costs are estimates from the profile:

- The lease is 5 s, and a standby looks every 0.2 s. The 4,400 handshakes take 0.6 ms of TLS each, which fits inside it.
- Each peer's first report must be read before anyone is missed: 4,400 at 0.15 ms.
- About 12,000 tasks are freed, placed and recorded, at some 40 µs each. Then 1,500 machines get orders and answer, and the coordinators are told.

So the quiet host takes 1.6 times the limit. There is hardly a tail, since jobs move through each step in one batch. The last ones are those whose coordinators died, which need a search of the store.

The new leader's core was 0.6 to 0.8 busy during the lease, and 0.9 to 1.0 from then until the last job. So it computed, and hardly waited for etcd, the disk or a peer. Its main thread was sampled 200 times a second
through 18 s of a run with the queue on the busy host, before the last change below:

| work | s |
| --- | --- |
| Handshakes, and decrypting reports | 3.6 |
| Steps: passes 1.5, building orders and directives 0.8, and the rest | 2.7 |
| Applying reports | 2.6 |
| Checking the records, and building 11,200 jobs from them | 1.9 |
| The API: turning callers away as a standby, the live page and `status` | 1.6 |
| Sending orders and directives; ticks | 0.7; 0.5 |
| The event loop itself, idle time included | 1.1 |

## `status`

It waited for the commit of any job that had changed, and for any commit at all once the recorded clock was a second old. So its tail was a step plus a commit, and steps had to be small. That is why rollbacks came in batches of 8,000 tasks.

| option | verdict |
| --- | --- |
| Shorter steps | A pass takes 0.3 s before it decides anything, and a commit and its orders as long again. |
| Commit all that is pending before a long step | It helps only the jobs that the step leaves alone. A third are not. |
| Keep a finished status of each job, as of its last commit | It would be older than a list that was shown since, and would cost a view for each write. |
| **Show the copy that is taken before each change** | Chosen. `Job.transaction` already made it, in order to undo errors. |

The earlier work rejected this, since a job's figures could fall between a list and a status. They cannot if the copy is from just before the first change that is not yet recorded. Every other read waits for that commit, which drops the copy.
Meters are read no later than a second past the recorded clock, instead of waiting for it. A command drops the copy, because a request's fate is kept outside the job. The simulation checks each copy against the records.

## Old against new

Quiet host, in turn, `--crash-only --use 0.8 0.98`: b97b05f9 against f8d0bdc4. Other changes lie between the two, and both are on the steering by load.

| | old | new |
| --- | --- | --- |
| The last job iterates, s | 14.0, 12.4, 12.4 | 11.9, 11.1, 11.5 |
| `status` at p99, ms | 946, 610, 760 | 487, 198, 82 |
| Jobs hit | 215, 209, 250 | 230, 203, 222 |

A run has only about 100 calls of `status` in that phase, so its p99 is nearly its worst.

## Each change

| change | gain |
| --- | --- |
| The copy for `status`, and placing recoveries in slices | p99 from 1,165 to 155 ms on the busy host, with 2,800 machines and no queue. |
| Batches of 32,000 tasks, and no roll call for a job that has lost a machine while the leader is swamped | Four or more batches became two. From the losses to the last job took 4.2 s in place of 6.7, in the same two runs. The two were not measured apart, and the later run also lacked the probe that is named below. |
| Machines that are unlisted and unheard are lost as soon as all others have dialled | On the quiet host, 2.0 to 2.3 s after the takeover in place of 2.5 to 3.2. Nothing on the busy one, where dialling takes longer than the 3 s that it cuts short. |
| Rollbacks wait up to 2 s for each other, and a swamped leader skips its first pass | **None that we could show.** With the queue, three passes became two, and 19.4 s became 19.5: the searches outlasted the wait. Two of the three quiet runs needed only one pass. |

We expected the rule for unlisted machines to save nearly 3 s. But the first reports alone take 2 s, as each has all of a machine's tasks and is answered with full orders.

| tried, and dropped | why |
| --- | --- |
| No garbage collection while the core is built | 0.76 and 0.60 s against 0.79 and 0.86 s for 10,000 jobs. The profile of that is flat. |
| Probing the store only after a search has failed | It halves the listings. But a test of a store outage relies on the probe coming first, and the leader gains nothing. |

## What stands in the way

With 10,000 queued jobs on the busy host, **15 s is missed by 4.5 s.** That case was not run on the quiet host.

- **Searches.** An empty listing is confirmed by reading up to 1,000 later keys, and a search makes two. Garage took about 6 core-seconds for some 60 searches. The late ones cost the wait of 2 s and a second pass of 1.7 s.
  A listing of the job's own folder, with a delimiter, would confirm it in a few keys.
- **The queue** adds about 1.4 s to the takeover, since every queued job is built before anything is heard. They could be built afterwards.
- **A pass for recoveries** builds every job's demand and every machine's counts, though it places only some.

All three are work on the leader's one core or behind it. None needs another design.

## A change that was sealed during a commit

A review of the early answer found an older fault beneath it. The outbox kept one set for the groups of the commit under way and for those sealed since, and the commit's end cleared it.
The end of a job that others wait for seals the outbox at any moment. So `status` could show that job as completed, or any other job's pending change, one commit early. The simulation has no job that waits for another, and could not see it.
Sealing only within a step would have been a rule for every caller to keep. The outbox now counts a group as unrecorded from its first write until its own batch is committed, whatever is sealed.

## Emptying machines after a wave

Emptying 360 preempted machines once took 87 s, which looked like a slow controller. With a twelfth of the jobs, 33 machines took 75 s, while the leader used a quarter of a core.
Their replacements came up after 33 to 76 s, and the machines were released after 41 to 75 s. The pool keeps no spares, so the limit is the last boot that it needs, of up to 90 s. We did not trace the larger run.
