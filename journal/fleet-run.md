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

**Third try: clean, but for two late jobs.** The figures are in `docs/fleet.md`. No fault had hit either job. Both had an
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

**One core for 16 workers is worse.** Four of the fleet's jobs, cut to 110 iterations, ran on 11 hosts of one core each.
All were right, one ended at a stretch of 1.103, and the worst pause was 0.57 s.

**The 1,000 hosts could not be had** when we asked for them, nor later 130 or 28. So the wider doubt has not run on the
live fleet.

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
