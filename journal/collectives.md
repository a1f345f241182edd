# How a collective travels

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
