# How a collective travels

The relays and roads below have since been replaced: see [the data plane](data-plane.md).

## Problem

Every worker sent its part of a collective to the coordinator, which answered each. A solver with 50 reductions in a
0.5 s iteration lost 90 ms an iteration on 32 workers. And a coordinator that shares a core with 16 workers spent
9 ms of CPU an iteration on 64 of them.

All figures use sleep for compute, on loopback. Those in microseconds are from `benchmarks/collectives.py` on a quiet
32-core VM: medians of 300 reductions, one run each.

## Options

Commit 55ba8b8 has them all, behind `EBBTIDE_COLLECTIVES` and `EBBTIDE_SPIN_S`. The relays merge subtrees of the one
binary tree over block numbers, so every shape gives the same bits.

| shape | overhead of a reduction, us | the same, polling for 2 ms | last offer to first answer, us | 120 workers, one reduction, ms |
| --- | --- | --- | --- | --- |
| through the coordinator | 1,424 | 939 | 371 | 6.9 |
| by machine, 16 to a relay | 1,417 | 953 | 576 | 6.7 |
| by machine, 8 to a relay | 1,551 | 943 | 655 | 6.9 |
| tree of fan-out 6 | 1,695 | 992 | 707 | 6.8 |
| tree of fan-out 4 | 2,015 | 1,616 | 855 | not run |

With 64 replayed workers pinned 16 to a core, as on small machines (a busy host, two runs each):

| shape | coordinator's CPU an iteration, ms | overhead of an iteration, ms |
| --- | --- | --- |
| through the coordinator | 9.8, 9.1 | 33, 41 |
| by machine | 5.2, 3.6 | 30, 34 |

## Choice

One relay for each machine. With cores to spare it ties with the flat shape, and without them it wins. It also sends one
message a machine over TLS instead of sixteen, which was not measured. The tree lost: each level costs a wake-up and a
pass through cold Python, about 0.2 ms, which is as much as a fan-out of ten.

Polling gained more than any shape. A worker polls only from the fourth collective of an iteration on, and yields its
core between polls, so jobs with one or two collectives never do. The price is up to 2 ms of CPU a collective.

## Sockets or shared memory, for small messages

Commit 5dcffcd has both. With `EBBTIDE_MESSAGES=shm`, each pair of workers on a machine gets a ring in a memfd, which
carries letters, contributions and verdicts while the reader polls. The socket takes over when it sleeps. With
`EBBTIDE_COORDINATOR=spin` the coordinator polls as well.

Overhead of a 0.5 s iteration on 32 workers, in ms: the median of 8 iterations, in each of three runs on the quiet VM.
Other tenants of its host disturbed the first run.

| road | 50 reductions | the same, with 25 exchanges |
| --- | --- | --- |
| sockets | 103, 64, 60 | 97, 87, 84 |
| shared memory | 82, 52, 61 | 89, 73, 83 |
| sockets, coordinator polls | 77, 63, 62 | 95, 86, 80 |
| shared memory, coordinator polls | 76, 52, 58 | 106, 75, 77 |
| MPI over TCP | 142, 22, 23 | 155, 36, 44 |

In the two quiet runs shared memory saved 0 to 15 ms, or up to 2.5% of the job's time. Sockets stay. Python has no
memory fences, so the rings are right only under x86's ordering, and a lost wake-up would stall a job. They also need a
second rule for keeping messages in order, and the simulation would test none of it. Most of the gap to MPI is not in
the road: 5 workers, with next to nothing to relay, still lost 25 and 49 ms.

## Leaving the coordinator out

With 25 exchanges as well, the solver took 1.12 times MPI's best. Timers showed no hot spot, only a chain: worker, relay,
coordinator, relay, worker, each step 50-200 us of cold Python, and the relay doing 15 reads and 15 writes in a row.

So from an iteration's fourth collective on, up to four relays send their parts to each other, and each works out the
verdict. No link carries more than the coordinator's did. Branches also shrank from 16 workers to 8 (commit 1255dea has both
sizes). Overhead of an iteration on 32 workers, in ms, a median for each of three alternating runs:

| comparison | shape | 50 reductions | with 25 exchanges |
| --- | --- | --- | --- |
| first | through the coordinator | 79, 68, 66 | 107, 124, 94 |
| | among 2 relays | 169, 56, 60 | 124, 86, 82 |
| second | among 2 relays | 63, 87, 63 | 91, 90, 88 |
| | among 4 relays | 64, 76, 57 | 85, 95, 82 |

Other tenants disturbed the first run of the first, and two runs of the second. The quiet runs show 6-12 ms for one hop
fewer, and 6 ms for shorter branches, which left 120 workers' ordinary overhead as it was.

Against 86e397c, alternating, the two changes together gained little more than the noise: 72, 72 and 65 ms became 66, 65
and 62, and with 25 exchanges 101, 95 and 103 became 91, 113 and 95. That solver still takes 1.13 times MPI's best.

The first three collectives still go through the coordinator, so most jobs open no links between relays. A size limit
would have spared large gathers the extra copies, but relays could then disagree on the road, and wait for each other.
Parts that pass between relays are counted in the deadlock probes, like letters.

What is left is spread thinly: about 15 us for each switch between blocks, 20 for each exchange and 45 for each write.

## Wrong guesses

- I expected the coordinator's 120 reads and 120 writes to add up, and a tree to halve the overhead. They do not add up.
  A worker that is answered early also finishes early, so the coordinator reads while others still compute.
- The first run had MPI over TCP at 92 ms for 50 reductions, and Ebbtide level with it. The next job in the same run,
  which does more, took 24 ms. MPI's 32 ranks spin on 32 cores, so anything else that runs stalls them all. One run of a
  peer is not a baseline.

## What relays changed in failure handling

A relay holds contributions that the coordinator cannot see. So relayed messages are counted with the letters in the
deadlock probes, and a relay that finishes while it holds one reports the mismatch itself. The round that works out the
result uses no relays, since a worker that has ended could pass nothing on. 1,500 simulated seeds passed with a tree of
fan-out 2, the deepest shape, before any of this became the default.
