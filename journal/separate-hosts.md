# 400 jobs of both kinds on separate hosts

## The questions

| run | what it answers |
| --- | --- |
| `benchmarks.controller_scale.separate` on 45 hosts of one core | Do 16 slots of real processes fit one core and 4 GiB, through rollbacks? Is it clean enough to pay for the next? |
| The same on 975 | With 400 jobs, real links and a real store, and the leader and machines killed: is any job late or wrong, or any machine leaked? |
| `benchmarks.copies` on 8 and 32 | Does the rate of fast copies grow with the machines? What do they cost, and what does a dead machine? |

One host cannot answer these. The ranks of the full run need some 500 GiB, and stand-ins show nothing of the store's load, of ranks' links or of restores.
Fast copies on one host all share its memory bus. The full run is made only after a clean rehearsal.

## What one host can carry

One job of 16 workers on one core, with a folder for a store, in iterations of 4 s. One run each; the cluster's services shared that core.

| job | start, s | the first checkpoint, MiB a rank | each later one |
| --- | --- | --- | --- |
| The replay's MPI program, in Python | about 10, and 12 more for its first save | 20, and 23 more since it fell within the imports | 0.6 |
| The same exchanges in C (`ring.c`) | 3 | 3.4 | 0.1 |
| A Python job, one rank a worker | 12 | 8.7 | 1.3 to 2.4 |
| The same with two | 16 | 8.5 | 1.2 to 2.3 |

The full run has 14,300 workers. With programs in Python, their first checkpoints alone would be 300 GB, so programs are in C.
A program's sleeps hold no core, and a policy would shrink it for nothing, which would flatter the bill. So it keeps a slot for each rank.

## Choices

| choice | taken | rejected |
| --- | --- | --- |
| Machines | The simulated cloud's hosts. It has boots of 30 to 90 s, a bill, faults and a way to fetch histories, and 0.2.0 was measured so. | `ebbtide join`, which has none of those. |
| The driver | `ebbtide replay`, judged by the yardstick. Ebbtide's own verdict is given beside it, since that also counts starts and ends. | A new one. |
| The store | An S3 service that scales out (SeaweedFS, with one copy). | Garage. Three nodes on one core, beside etcd, saved nothing of 37 workers in two minutes, and timed out on each other. On more cores it would do better, but each write has every node sync, and it keeps three copies for 630 s. The full run writes about 1,200 objects a second. That is arithmetic, and no trial. |
| Saves | Every 24 s. | The default of 10 s, at which the Python jobs would write about 1 GB a second. |
| Spares | As many machines as the faults take. | None. A program that had lost a machine then waited 90 s for a boot. |
| Ranks of a Python job | One a worker, so it cannot outgrow its fixed size. | Two. The baseline then gained 6 to 8 s in each iteration of 4 s, so the policy believed in slack that it lacked. |

## What the trials found

**A worker kept five times its rank after a rollback.** A host with 26 restored ranks of 28 MiB held 4.5 GB. Each worker had 140 MiB, against 52 before the rollback.
The tracer's thread held the closure that had restored the rank, and with it the image. And workers inherit their ranks' settings of `malloc`, under which the heap kept 70 MiB of freed
chunks. With both mended a worker holds 49 MiB. The two were not measured apart.

**`no-leak` failed every run on a team's own hosts,** since no cloud had billed their machines. Skipping it there would have left the promise unchecked. A line at the claim and one at the
end would not do, since a killed host writes no end. So a host notes every 2 s which machine it holds, and a silence of 10 s is not billed, as in `ebbtide cost`.

## The first rehearsal

It had 18 jobs on 45 virtual machines of one core, and was not clean. Seventeen jobs were right, and took at most 1.04 times their stated costs, or 1.10 with their starts and ends.
The audit was clean, the slowest pass took 0.1 s, and no machine had under 1.8 GiB free. But all three faults on machines hit the largest job, of 109 workers, and it was cancelled at the time limit.

| that job lost | s |
| --- | --- |
| Three restarts | 82 |
| Work since its checkpoints, and noticing the faults | 56 |
| Checkpoints and other overhead | about 25 |
| Three moves that emptied machines | 6 |
| It was allowed | 124 |

Its own account called 76 s "overhead and pauses", which hid that a restore counts as the first iteration's time. The same restore took 5 to 6 s on one host with a folder for a store, so the cause was
in the bytes. Each worker fetched the job's base image for itself: 25 of its 32 MiB, sixteen times on each machine, and all from the few store hosts that held it.

| option | outcome |
| --- | --- |
| Fast copies for small jobs too | They would spare the store altogether, but cost every job memory and processor time. Not tried. |
| Keeping every stream on the machine's disk | A large rank would be written out once more, for no reader. Not tried. |
| **The first worker leaves the base in the job's folder** | Built (`store/shared_chunks.py`). Each reader checks it against the manifest, and a later attempt finds it there. Over S3 between namespaces, 16 workers on one core were restored in 5.2 and 5.6 s, against 7.0 to 7.4 without it. Other work shared the cores during the latter, so that comparison proves little. |

## The second rehearsal

The same workload, faults and limits, on new machines, with the base fetched once (a991a9dc). All 18 jobs were right, none was late by the yardstick, and the audit was clean. The two that faults hit took 1.14 and 1.15 times their stated costs, which its 30 s for each hit excuses.
The others took at most 1.04. Ebbtide's own verdict, which counts starts and ends and excuses nothing, called three late, of which one had not been hit. The bill was 319 machine-minutes, 0.92 of dedicated machines.

## Fast copies on 8 and 32 machines

VMs of two cores, one for the worker and one for the network's tunnel, with 256 MiB a worker and real compute. One run each.

| | 8 | 32 |
| --- | --- | --- |
| From a boundary until its copy is whole, after the first two | 2.7 to 3.7 s | 5.2 to 9.0 s |
| The rate | 682 MiB/s | about 1,260, or 1.85 times as much |
| Time lost to copies | 4.5% | not printed; the job took 1.42 times its baseline, for a cause that we did not record |
| Iterating again, after a machine froze | 10.5 s | not measured: the job ended before the kill |

A copy is whole when the slowest pair has finished, and these VMs differ by a factor of two. That probably explains the rate, but was not shown. The kill on 8 machines fell just after a copy, so it lost 1 s of work, where the worst case is the interval of 32 s.
Both faults of the benchmark are mended, and it was not run again.

## 199 jobs on 485 machines

A thousand machines could not be had, so the run used 485, with the jobs in proportion: 100 programs and 99 Python jobs, of 7,140 workers. It was made once, on 98b422cf. Its 14 store hosts had 72 cores.

| | |
| --- | --- |
| Right answers | 199 of 199 |
| The audit, of 2.1 million lines | clean |
| Machines | 451 at most, and none left; none outlived its use by over 7.1 s |
| Faults | 3 workers, the leader and 3 machines killed, and a machine cut off: 7 rollbacks of 7 jobs |
| **Late by the yardstick** | **2** |
| **Late by Ebbtide's own verdict** | **13,** of which no fault had hit 8. Those took 1.10 to 1.13; the worst of the others took 1.38. |
| Iterations' time over their stated costs, if not hit | 1.015 in the median, and 1.095 at most |
| **Starts later than the yardstick allows** | **8.** The last began 115 s after its submission. |
| The bill | 5,071 machine-minutes, or 0.875 of dedicated machines |
| The allocator's slowest pass; `status` at p99 | 0.11 s; 216 ms |

**So it was not clean.** Seven of the eight that were late unhit are Python jobs. They lost 20 to 31 s to their starts and ends, with sixteen interpreters starting on one core, and 26 to 43 s to overhead, in jobs of ten minutes.
Most of the saving is from packing whole cores: few jobs earned the slack to share, and at most 16 did at once.

**The first saves came as a stampede.** About 50 jobs had saved nothing three minutes after their start. Then one store host ran out of memory, at 13 GiB, and its volume server was killed, which was no planned fault.
The remaining saves were done within a minute of that, so they had probably been waiting for that host. We started the server again after two minutes. With one copy of each object, a job that needed its data could not restart meanwhile.
That may be why one job lost 149 s to a single rollback; we did not trace it. Nothing limits how many jobs store their first images at once.

## A stampede and a wave

The run now has what the fleet is meant to survive: all jobs' work leaps, 5% of the spot machines get notice, and the leader dies amid the moves. Crashes of workers and machines are an option.

| choice | taken | rejected |
| --- | --- | --- |
| Reporting sleeps as load | No change to the product. A Python job's sleeps already take turns on the slots, and a program's whole slots are never idle. The run fails if agents report under 0.9 of the stated load. | A channel by which a program asks its worker to sleep. Programs could then share, but every launcher would carry it for one benchmark. |
| Spare ranks | Two for each worker of a Python job, up to 120 ranks. With one, a job of nine minutes never earns the slack to share. | |
| The wave | 5%. | A tenth. Fixed sizes fill nine tenths of the hosts, so its replacements would find none. |
| The verdict | It counts Ebbtide's own lateness too. | The yardstick alone, which leaves out starts and ends. |

It was rehearsed three times on one busy VM, with each host in a network namespace and Garage beside them. **None was clean.** All answers were right, all audits clean, and no machine leaked.

| machines; CPUs | jobs | ranks a worker | crashes | late by the yardstick; by Ebbtide | worst whole time | rollbacks | load over stated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12; 5 | 5 | 2 | no | 0; **1** | 1.103 | 0 | 1.31 |
| 12; 3 | 5 | 1 | no | **2; 3** | 1.23 | 0 | 1.43 |
| 7; 2 | 3 | 2 | yes | **2; 3,** and one slow start | 2.38 | 4 | 2.74 |

The last two ran side by side, and their CPUs had no idle time when we looked, so their times say little of hosts with a core each. Their store was slow, so jobs made fast copies, which took more of the same CPUs.

The first run's late job had 88 interpreters. Its 21 holds for saves and copies cost it 30 s, of which the first took 8. Its other iterations lost 0.07 s each. A host of one core captures 32 interpreters in turn, so we expect as much there.

## The rehearsal on 45 machines

The question: were those jobs late because twelve hosts shared three CPUs, or will they be late with a core for each host too? One VM cannot give 45 hosts and their stores a core each.

## The rehearsal on 45 machines, with the stampede and the wave

It had 18 jobs, one rank a worker, and Garage on three hosts of four cores. All answers were right, the audit was clean, and the wave rolled no job back. **But four jobs were late by Ebbtide's verdict,** the worst at 1.136.
That was a Python job of 52 workers and 512 s, which may lose 51 s.

| it lost to | s | why |
| --- | --- | --- |
| 19 holds, for saves and copies | 27 | A hold costs each rank about 70 ms of processor time, and sixteen take their turns on one core. |
| Its start | 19 | Sixteen interpreters and their workers start on one core. |
| Its other iterations | 17 | Each lost 0.08 s in the median, or 5 ms for each rank of a core. |
| Its final save | 7 | It waited for the store. |

**Most of that is the stand-in,** since a machine of sixteen cores would do the first three side by side. On one core of another VM, `mpiexec` took 4.9 to 5.1 s to start and end sixteen ranks that import NumPy and mpi4py.
Ebbtide took 5.9 s until the first iteration there, or 7.6 s under a profiler. Two thirds of that processor time was the ranks', and a third their workers'. The baseline leaves out an interpreter's start, so the verdict charges Ebbtide for all of it. We did not change the verdict.

**The holds were a fault of the product too.** Saves were spaced by one worker's processor time, as if each had a core. Any job whose ranks share cores, or whose links are slow, stands still for longer than that says.

| option | verdict |
| --- | --- |
| Multiply the processor time by the workers on a core | It would put these saves four minutes apart, though most of that time passes while ranks wait. |
| Go by the time for which ranks are held | It showed 0.5 s of the 1.15. The rest passes while ranks are thawed and link up again. |
| The measure for tight jobs, for all | It compares the share of a round that is spent computing, which swings with a job's load. |
| **The overhead of the round with the hold, beyond the usual** | Chosen. The meter already has it, for a resize's pause, and it leaves out waits for shared cores. |

The least of the last three counts, so a job's first three saves come as before. The share is a tight job's 1.4%, and the gap at most 100 s. A crash loses more than 30 s of work only if each hold costs over 0.4 s.

**Garage cannot take the full run.** Its hosts were under a fifth busy, so we had thought it idle. But saves of 40 KB a worker took 2 to 10 s, and that was what made jobs copy as well.
A worker's save is at least four objects. The store took at most 205 workers' saves in 2 s, and 440 in 10 s, where the full run needs 570 a second.
More hosts would not help: Garage keeps the rows of all a bucket's objects on three nodes, and [each write waits for a sync on every node](bugs/garage-takes-few-objects.md).
That is reasoning from the design, and no trial of 24 nodes. So the full run uses SeaweedFS as its bucket again, with one copy and no sync. Packing a machine's workers into one object would cut the count sixteenfold, and is not built.

**The replay would have made starts slow.** Packing a Python job takes 1.4 s, and it packed four at once. At 400 jobs in a minute, the last would have waited 30 s or more for their turn. It now packs eight at once.

**We found no cheap way to shorten a Python job's start.** Of about 440 ms of processor time for a worker and its rank, 290 are the rank's, mostly imports, and half of those are NumPy's. Dropping `importlib.metadata` from ranks and hashing the message library's sources once would save perhaps 35 ms, which is 0.2% of such a job.
One template for a whole machine would save most of the 290. That is a change of design, which gains nothing where each worker has a core. Neither was made.

## The same rehearsal, with those changes

It ran on 448fd065, with the same workload and limits, and SeaweedFS on the three store hosts. **It was clean,** by a small margin. [Its table of times](where-the-time-goes.md) has each phase.

| | before | after |
| --- | --- | --- |
| Late by Ebbtide's verdict | 4 | none |
| The worst whole time, over the stated | 1.136 | 1.094 |
| That job lost to its holds, s | 27, in 19 | 13, in 12 |
| To its start; its other iterations; its final save | 19; 17; 7 | 21; 11; 3 |
| A checkpoint, in the median, s | 3.7 | 1.3 |
| Fast copies | 246 | 96 |

The two changes were not run apart, and the machines were new ones. The holds' gain is from the spacing, and the final save's from the store. That job's saves now come about 60 s apart, and so a crash would cost it up to a minute of work.

**The question for the full run** is whether that holds with 22 times the jobs: is any late, slow to start or wrong, and is any machine leaked, when they share one leader, one store and one wave?
We expect a few of its 200 Python jobs to be late by Ebbtide's verdict, since the worst of nine had 3 s to spare. A few may also start late, since the last boot and a start of 21 s exceed the 105 s allowed.

**SeaweedFS's one filer is the likeliest limit.** With its master it used about 0.45 of a core, which would scale to ten. But on one host a write cost the filer 3.3 ms at 67 a second, and 0.8 ms at 1,200, since waking up is most of the cost.
At the latter cost, with deletions and slower cores, it needs 4 to 6 cores and 2 for the network's tunnel. So it gets a host of eight to itself. Several filers would need a shared database, which we had not rehearsed.

## 201 jobs on 491 machines

We asked for 988 VMs, and were refused any number over 500. So the run has half of the full size: 491 machines, three hosts for etcd, five for SeaweedFS and one for the controllers. It ran once, on daaa513c, with one rank a worker.
The jobs sleep, and their agents report that as load, so **no bill follows from it.** [The tables of its time](where-the-time-goes.md) have an entry of their own.

| | target | measured |
| --- | --- | --- |
| Right answers | all | 201 of 201 |
| The audit, of 3.0 million lines | clean | clean |
| Machines | none leaked | 474 at most, and none left; none outlived its use by over 7.3 s |
| 23 machines reclaimed with notice, and the leader killed amid that | no rollback | none from either |
| Late by the yardstick, which leaves out starts and ends | none | **3,** at up to 1.105 |
| Late by Ebbtide's own verdict | none | **30:** 27 of the 100 Python jobs, and 3 of the 101 programs. The worst took 1.18 times its stated time. |
| Starts later than the yardstick allows | none | **28** |
| Rollbacks with no fault | none | **2,** of one job |
| The allocator's slowest pass; `status` at p99 | 0.25 s; 0.5 s | 0.07 s; 0.07 s |

**So it was not clean.** We had expected a few late jobs, and there were thirty. The rehearsal's Python jobs had lost 34 s in the mean, and these lost 48, of the 54 allowed. The hypervisor took 5% of the cores' time, against 1.7%,
and every part of their loss grew. A rehearsal that is clean by 3 s says little of a run with eleven times the jobs. The filer, which we had feared, was never short of cores in the mean.

**The two rollbacks** were of a program of 80 ranks, a minute before its end. The controller judged one machine's link too slow to move its ranks through, and went back to a fast copy without them. We do not know whether the link was slow.
The new attempt was then placed on that same machine, and 2 s later given room elsewhere, so the same rule rolled it back again. That cost 31 s, and made the job late. The second rollback is a fault of ours, and is [not mended](bugs/p8-jobs-end-late.md).
