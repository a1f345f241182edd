# Bounded passes, and a leader for three times the fleet

## The problem

A stress test of 0.5.0 found that the allocator's worst pass at 400 jobs had gone from 0.14-0.22 s to 4.6-6.2 s. The leader reads no
report during a pass, and waits four times its cost before the next. So when a fifth of the machines got two minutes' notice there was
one pass in 8 to 13 s, and eight jobs rolled back. At 1,200 jobs a pass took 8 s, and jobs iterated again 73 to 77 s after the leader
and a twentieth of the machines had died. Submissions scanned every job, and 3,932 of 10,000 were accepted in 75 s. The page pulled
5 MiB a second.

We repeated that at 1,200 jobs and 3,161 stand-in machines, and saved the allocator's whole input every four seconds, so that each
pass could be profiled alone. In that run 588 of 631 machines were not emptied in time, and 290 jobs rolled back.

**The saved passes showed what the profiles had not: nine tenths of the work was thrown away.** A pass planned 92,000 tasks' worth of
grants, and the controller carried out the first 8,000. Worse, it took them in the order of submission, so a widening could push out an
escape from a preempted machine. And the plans that were dropped had made every machine look full, which is why the searches were long.

## The options

| option | figures | verdict |
| --- | --- | --- |
| At most 300 tries of a swap in a pass (a prototype) | at 400 jobs, a pass in the wave 3,211 to 125 ms | It bounds one loop of several, and pinned jobs waited far longer for whole cores. |
| Order machines by the lesser of free and unowed cores (a prototype) | one pass at 4,000 jobs took 32 s | Room has three dimensions, and no single order serves them. |
| A budget of time | not built | The allocator has no clock, so that the simulation can replay it. |
| An incremental allocator | not built | One missed invalidation gives a core away twice. |
| **Count work, including that of the grants, and stop** | below | Built. The controller now carries out whole plans. |
| **Test all machines at once, in NumPy** | about 50 µs a search | Built. It is only a filter: `Occupancy.room` still decides. |

One pass, in processor seconds, on quiet cores. The old commit is 5bfffea9 and the new c9107789.

| | old | new |
| --- | --- | --- |
| 400 jobs all begin to share | 1.56 to 1.79 | 0.13 |
| 400 all want to triple | 5.6 to 7.1 | 0.09 to 0.10 |
| 1,200 all begin to share | 6.6 and 8.0 | 0.12 (one run) |
| 1,200 all want to triple | 24.3 twice | 0.09 (one run) |

The new pass grants 50 to 176 jobs where the old planned all, so that alone flatters it. In the live fleet, nine tenths of 1,200 jobs
shared cores after 13 to 15 s, against 40 s, and reached 100,000 workers where the old had 60,000 after 71 s. We did not measure the
index apart from the bound.

## What a bound must not break

- **Jobs that cannot be served would use up every pass,** since they sort first. So a step that is cut short goes on with those that it
  did not reach. The price: while passes are cut short, a waiting job does not always keep room from those behind it.
- **A recovering job holds nothing.** Had the allocator put some off, the others would have taken their cores, and the last would have
  waited for a boot. So recoveries are never put off. Rollbacks are, 8,000 tasks at a time, while the rest keep their cores.
- **A job that is skipped still has its claim cut.** We had not foreseen that: the first bounded pass changed 883 claims, each a record
  to write. At most 250 are now cut in a pass, and 250 raised.
- **Each step keeps an eighth of the budget,** or a long surge would stop all balancing.

Simulated bills, in machine-minutes. The bound never binds in `thrash`, so its 0.09% is the noise of breaking ties otherwise.

| workload | old | new |
| --- | --- | --- |
| `desk` | 264 | 264 |
| `thrash` | 8,699 | 8,707 |
| `fleet` | 8,845 | 8,848 |
| `stampede` | 21,300 | 21,317 |

No job of `fleet` or `stampede` was late, before or after the bound. The worst stretch went from 0.994 to 0.997 in `fleet`, and from 1.021 to 1.020 in `stampede`.

## The leader

| change | what it gained |
| --- | --- |
| A pass and a tick see only the front of the queue, 400 jobs beyond those admitted. Names are indexed, and the store's totals kept. | With the bounded pass: 20 submissions a second became 56, beside 1,200 running jobs. The rest is storing each job's code. |
| A crowd of callers no longer excuses a machine that the cloud lists as gone. | With the bounded pass: the last job iterated again after 38.5 s, against 46.5 s and 53 jobs never. |
| Orders wait, for at most 4 s, until all batches of rollbacks are done. | 38.5 to 23.8 s. The second run had no queue, which accounts for perhaps 3 s. |
| The page asks for its 50 rows, and for the machines less often the more there are. | Three tabs had taken 0.27 of the leader's core. |
| Machines report every 2 s from 3,500 links, not 6,000. Queued jobs no longer count as links. | 3,800 reports a second became 2,900. |

These were single runs on a very busy host. Small batches of rollbacks first made recovery *slower* than it need be: a job that shares
is on 22 machines, so each batch of 80 jobs sent new orders to half of the fleet, and each machine answered.

## Two runs of `crowded`

Each is one run of `python -m benchmarks.controller_scale crowded`, on cores of its own. The first had simulations on the VM's other cores. The second had 12 of
32 AMD EPYC cores. The demo and the benchmarks of small jobs and recovery ran on the rest, and took the load average to 137 or more for a while.

| | target | c9107789 | 38b8a56c |
| --- | --- | --- | --- |
| The slowest pass, by the wall | 250 ms | **717 ms** | **847 ms,** as jobs began to share |
| `status`, p99, by phase | 250 ms | 107 to 236 ms | 100 to **1,249 ms,** and **2,245** after the crash |
| 10,000 submissions | | 306 s | 357 s |
| Rollbacks in the wave of preemptions | none | none, for 325 notices | none, for 385 |
| Every job iterates after the crash | 20 s | cut off | **34.6 s** |

The second run in full:

| phase | seconds | machines at its end | the leader's cores | its MiB | mean pass, ms | `status`: median, p99 and worst, ms |
| --- | --- | --- | --- | --- | --- | --- |
| share | 46 | 3,036 | 0.94 | 426 | 358 | 41, 1,249, 1,780 |
| queue | 357 | 1,921 | 1.02 | 614 | 330 | 33, 676, 2,265 |
| steady | 16 | 1,921 | 0.76 | 615 | 172 | 10, 100, 154 |
| preemption | 64 | 1,722 | 0.96 | 693 | 311 | 22, 342, 928 |
| crash | 25 | 2,190 | 1.02 | 618 | 465 | 54, 2,245, 2,632 |

The crash took 87 machines, and a standby led after 10.9 s. There were 704 jobs on those machines, and 704 rollbacks, and the median job iterated again after 31 s.
The controller met no error. **So only the target for preemptions is met.** The second run is worse in every time that both have, and its recovery is slower than the 23.8 s above.
We do not know whether its neighbours or the commits between the two are the cause. A run with the whole VM to itself would tell.

## What is left

The leader still takes 0.85 to 1.0 of a core at this size, and its profile is flat: links and TLS about a third, the policies a tenth,
passes a fifth. A pass is about 0.15 s of work, but sockets are read between its slices, so by the wall it lasts up to 0.7 s. Of the 24 s
of a recovery, the lease takes 7, handshakes 7, and rolling back and granting 56,000 tasks the rest. The next step is to end the links in
processes of their own, which a standby could keep open beforehand, and to run each policy in its job's coordinator.
