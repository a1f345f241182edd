# Running the fleet

**Aim.** `fleet.json` at real speed on about 1,000 separate machines, with etcd, Garage and standbys. We rehearsed on 30
hosts of 8 cores, with about 32 of our machines on each. It took three tries, and each failure was one that no test on a
single host had shown.

**First try: the replay crashed after 226 submissions.** The error was hidden inside an exception group, and we could not
bring it about again on one host. The replay submits from four threads, and submitting parses and loads the job's code.
Python 3.11's parser is known not to be safe in two threads at once, and loading changes `sys.modules`. We put a lock
round both, and 400 submissions went through both times after that. That makes the cause likely, not proven. The command
now prints the error inside a group.

**Second try: the cluster lost its records after 3 minutes.** We had sized the store for what it holds: two checkpoints
of 1.2 GB. But Garage keeps a deleted object's blocks for 10 minutes, so it needs room for what is *written* in that time.
The 8 GB disks filled in under two minutes of saving. Two etcd members shared those disks, and died. The single-host test
of a full store had never put etcd on the same disk.

| option | verdict |
| --- | --- |
| Tell operators to use separate disks. | A warning is no fix, and the default layout shares one. |
| Shorten Garage's delay. | We found no setting for it. |
| Refuse new objects when under 1 GiB is free. | Built. Saving is delayed, visibly, and etcd lives. |
| Save less often. | Built as `tuning.save_every_s`, since our disks were too small for the default. |

**Third try: clean, but for two late jobs.** The bill was 9,639, and they ended at 1.101 and 1.104. No fault had hit either job. Both had an
overhead of several percent of an iteration on the crowded hosts, and both had shrunk. The controller believed that one
had about 11 s of slack, when by the yardstick it ended 2.5 s late. The yardstick's fixed-size run has no overhead at
all, while the shadow clock takes a worker's wait for a core to be the cost of its blocks.

We first blamed only that wait. But the simulator, which has no such wait, also gave a late job once each iteration was
charged 30 ms: in a lull the overhead passes 6% of an iteration, the shadow clock starts to allow for it, and the job
spends that allowance. So the doubt in the shadow clock now grows with any overhead above 2% of an iteration, by at most
3% of it. That leaves a job at its fixed size some slack, whatever its overhead.

| `fleet`, simulated | bill | late jobs | worst stretch, less the faults' allowance |
| --- | --- | --- | --- |
| measured overheads, before | 9,500 | 0 | 1.092 |
| measured overheads, after | 9,497 | 0 | 1.092 |
| 30 ms an iteration, before | 9,748 | 1 | 1.101 |
| 30 ms an iteration, after | 9,796 | 0 | 1.087 |

That threshold of 2% was a guess, and a wrong one. We then pinned five hosts to one core each, with three machines on
each, ran eight of the fleet's jobs, and set each job's shadow clock beside the yardstick's time.

| overhead, of the fixed-size time | 0.5% | 0.5% | 0.7% | 0.7% | 0.9% | 1.1% | 1.2% | 2.1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the shadow clock ran ahead by | 0.11% | 0.12% | 0.11% | 0.35% | 0.14% | 0.32% | 0.27% | 0.89% |

There is no threshold: the error is about a third of the overhead, and the last job believed in 28.4 s of slack when it
had 27.7. The doubt now takes 0.6 of any overhead above 0.5%.

**Doubt was the smaller half.** With more overhead the simulator found many late jobs, and they had never been resized.
The shadow clock allowed for any communication above 6% of an iteration, which the yardstick does not, and the policy
took the fixed size to be safe whatever its load. We had written that past 10% no run could meet the ideal. But a larger
one can, and cheaply: a job that scales well makes up for 20% with a ninth more workers, and its bill rises by 2%,
because it also ends sooner.

| `fleet`, simulated: late jobs, and the bill | 30 ms an iteration, and 1 to 2 ms a block | 50 ms, and 1.5 to 3 ms |
| --- | --- | --- |
| as it was | 66; 9,951 | 166; 10,212 |
| the same, judging overhead against the job's mean iteration | 49; 9,971 | 150; 10,242 |
| nothing allowed for below 20%, all from 40% | 8; 10,068 | 71; 10,436 |
| nothing below 30%, all from 50% | 8; 10,082 | 67; 10,451 |
| 20% to 40%, and the size to fall back on is the first with a load of 0.99 | 1; 10,083 | 55; 10,472 |
| **the same with 0.97** | 0; 10,092 | 53; 10,471 |

At the measured overheads the bill was 9,492, so this costs nothing there. The right-hand column stays broken. Its jobs
fill 971 of the 1,000 machines at their fixed sizes, which leaves little to grow into, though we did not trace each one.

**One core for 16 workers is worse.** Four of the fleet's jobs, cut to 110 iterations, ran on 11 hosts of one core each.
All were right, one ended at a stretch of 1.103, and the worst pause was 0.57 s.

## One machine to a host

**Rehearsal: 13 of the jobs on 34 hosts of one core** (`09ea8b7`), with one fault of each kind. All were right, and one
was late, at 1.171 with 30 s allowed for its fault. It lost a machine at its peak: 7 s until it ran again, 13 iterations
of 3.3 s done twice, and 70 s below its size, since so small a pool had no free slots. Most of that is our
`save_every_s = 40`. We tried having a job that is behind aim lower, in a simulated fleet with 80 machines killed.

| saving every | as it is | aiming to catch up in 300 s | in 150 s |
| --- | --- | --- | --- |
| 10 s: late jobs, and the bill | 0; 9,806 | 0; 9,813 | 0; 9,826 |
| 40 s | 0; 9,980 | 0; 9,991 | 0; 9,980 |

A large pool always has slots for the survivors, so it gained nothing, and we left the policy alone.

**984 hosts of one core** (`4835962`; figures in [the measurements](measurements.md#the-fleet-workload)). Nothing broke that we had feared: no machine was
declared dead wrongly, and the controller, the stores and the cloud all kept up. But **seven jobs were late**, the worst
at 1.119, and no fault had hit any of them. The rehearsal had not shown it, because overhead there was at most 3.4% of
a job. Here it was 2.3% at the median and over 10% at p99. We did not know why; the likely cause is in [frayed maps](frayed-maps.md).

| job | stretch | overhead | the shadow clock ran ahead by | doubt | slack believed at the end |
| --- | --- | --- | --- | --- | --- |
| 227 | 1.119 | 8.1% | 3.6% | 2.3% | -3.1 s |
| 291 | 1.117 | 9.0% | 4.1% | 2.7% | -1.5 s |
| 9 | 1.111 | 8.1% | 4.1% | 2.6% | 2.9 s |
| 273 | 1.107 | 9.3% | 3.8% | 2.8% | 1.9 s |
| 235 | 1.107 | 5.7% | 2.4% | 2.4% | -3.7 s |
| 217 | 1.106 | 9.0% | 4.1% | 3.0% | 3.8 s |
| 249 | 1.101 | 7.0% | 2.7% | 2.6% | 0.0 s |

The slope of 0.6 was right for these, and the cap of 3% was wrong: in a lull the overhead is a far larger part of an
iteration, and so is the error. Of 382 jobs, 35 believed in more slack than they had.

| option | verdict |
| --- | --- |
| Lift the cap. | A real solver on cores of its own has overhead too, but no such error. It would grow for nothing. Not run. |
| Take the wait out of the blocks' times. | The replayed job makes up for most of it with shorter sleeps, so it would be taken out twice. Not run. |
| Have workers report the kernel's count of their wait for a core, and doubt that much, up to 0.8 of the overhead. | Built. Where nobody waits, nothing changes. |

**46 hosts of 8 cores, with that change** (`cffb138`): no job was late, and none of 384 believed in more slack than it had.
The clock ran ahead by up to 2.7%, and the doubt reached 4.2%. It is weaker evidence than it looks, since overhead was at
most 6.2%, and we could not afford the 984 hosts twice.

It was indeed not enough: the seven jobs, run alone on hosts of one core, [were still late twice](frayed-maps.md). A smaller
cause was that as the fleet ends, the pool empties machine after machine, and such a move cost a job up to 0.8 s here. The
pool [now asks whether the job has the slack](packing-and-draining.md).

**38 hosts of 8 cores** (`339556b`; figures in [the measurements](measurements.md#the-fleet-workload)), after fresh maps, the cushion and the cheaper resizes. Against the
46 hosts, the bill fell from 9,547 to 9,433, the worst stretch from 1.092 to 1.089, and a resize's pause from 12 and 267 ms (median
and p99) to 5 and 55. That is one run each on other hosts, and these were quick: the busiest was 61% busy at its peak.

The replay placed all five kills of workers inside a handoff, and the audit three. They read the coordinators' lines separately.
We saw the difference only after the hosts and their history were gone, so it is not explained.

## Real partitions and power loss

Seven virtual machines: three with a controller, an etcd member and a Garage node each, three that ran machines, and one
for the cloud and the clients. The campaign's clients ran for 560 s at five times real speed, at commit `bf5d4b5`.

| fault | times |
| --- | --- |
| power lost, with unsynced writes, on all three store hosts at once | 4 |
| the same on one store host | 5 |
| the same on a host of workers | 2 |
| the same on all six, with one store host then returning on an empty disk | 1 |
| a store host cut off, or frozen | 3 |
| a host of workers cut off | 7 |
| a one-way cut between two hosts of workers | 4 |

All 110 jobs gave the bits of a run in one process. The audit of 217,000 lines was clean, with `keeps-running` untried
since the cloud never refused. The longest leak was 14 s. The node with the empty disk took 105 s to serve again.

We repeated it at `eb9868c`, with 16 faults in 570 s, and added cuts between the controllers and the cloud, and between all workers and all
stores. All 189 jobs were right, the audit of 412,000 lines was clean, and the longest leak was again 14 s.
