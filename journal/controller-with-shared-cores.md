# The controller under widened jobs

## The problem

The controller's load had been measured with whole cores only. A job that shares has twice the workers on five times the machines,
and changes its claim every few seconds while its load moves. `benchmarks/stampede_peak.py` runs 400 such jobs on 1,000 stand-in
machines, and [the page of measurements](measurements.md#jobs-that-share-cores-and-failures-at-the-peak) has today's figures. Every run shared
its host with other work, so processor times differ by a quarter between runs.

The rig's first version pinned the jobs and then unpinned them, and none widened. A pinned job's policy goes on deciding, so it had
already chosen its shape, and then took the pinned size for that shape. The stand-ins now say that they are calibrating instead.

## The record store was the worst

A claim lies in the job's seats record, which takes 12 KB at 240 workers. When all claims rose, a pass committed up to 3.8 MB, and
`status` of a changed job waits for that commit.

| option | verdict |
| --- | --- |
| A record of its own for the claim and the metering. | Not built. It would not help grants or recoveries, and the two records must land together. |
| Compress every record over 2 KiB. | Built: 12,151 bytes become 1,480, in 44 µs. Plain records still open. |

| | before, two runs | after, three runs |
| --- | --- | --- |
| all widen: KiB/s | 520 to 534 | 106 to 112 |
| all claims rise: KiB/s | 843 to 980 | 166 to 168 |
| the same: `status` p99 | 81 to 94 ms | 36 to 68 ms |
| recovery: KiB/s | 1,472 to 1,485 | 289 to 422 |
| the same: `status` p99 | 0.6 to 1.1 s | 0.5 to 1.8 s |

We expected recovery to gain too. It did not: its commits are bound by their number of writes, and `status` waits for the whole pass
that places over a hundred jobs. Closing the roll calls now yields between jobs, which made no difference that we could measure.

## Grants wait on two bounds

A pass plans the widening of every job that wants it, and grants 4,000 seats, which is 17 jobs. So 4,320 widenings were planned for 400.
It also spreads at most 1,000 workers, which is 12 jobs. The others are widened where they are, and crowd their machines until a later pass.
The real core, in virtual time:

| seats, and workers spread, in a pass | passes until all are wide | further time until none crowds a machine | CPU of those passes | slowest |
| --- | --- | --- | --- | --- |
| 4,000 and 1,000 | 26 | 35 s | 3.0 s | about 105 ms |
| 12,000 and 1,000 | 10 | 91 s | 3.5 s | 150 ms |
| 8,000 and 3,000 | 14 | 0 | 1.2 s | 150 ms |
| 12,000 and 5,000 | 10 | 0 | 1.2 s | 170 ms |

**Raising the seats alone makes things worse,** so the two bounds must move together. With 8,000 and 3,000, two live runs widened the median job
in 7 to 8 s and the slowest 1% in 14 to 15 s, with a quarter fewer moves, on 0.55 of a core. Those are now the bounds. Three later runs took 0.66 to 0.71 of a core for those 15 s, where the old bounds took 0.47 to 0.59 for 35 s.

## What did not help

- Not sorting a machine's residents when a swap needs none of them: 1,946 ms against 1,919.
- Looking for a hot spot in the steady third of a core. Reading and writing sockets is about a quarter, and no other function has over 5%.

## Recovery

Of about 16 s, the lease takes 6.5, the wait for machines to dial 5, and ending and founding 260 terms of 240 seats the rest. A machine that has
not dialled and is missing from the cloud's listing could be given up 2 s sooner. We left that: live ones may still be queuing to
dial, so one bad listing could then roll back the fleet.

A lost machine held 8 jobs, against 1 with whole cores. That follows from how far the policy spreads a job, and no faster controller changes it.
