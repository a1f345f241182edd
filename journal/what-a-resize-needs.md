# Which speed-ups of a resize are worth their code

## Problem

Three mechanisms each shortened a pause, and together took about 220 lines, a thread, an action and a field of `Go`:

- A new worker played a toy job's handoff in memory, to take its page faults early ([small resizes](small-resizes.md)).
- A worker got pages for arriving blocks before it said that it was ready ([large state](moving-large-state.md)).
- A worker keeps the pages for its checkpoint copies ([checkpoint copies](checkpoint-copies.md)).

They were tuned against a target of milliseconds for one resize. What a user sees is the job's time, so the rule here was
to drop whatever leaves the pauses under 0.1% of it. The default policy resizes a job 0.5 to 5.4 times an hour in the
simulated workloads. At the higher rate, 0.1% allows 670 ms for a resize.

## The benchmark was broken

At first `python -m benchmarks.resize` printed no pause at all. Its job kept a "just arrived" flag in `block.cache`, and
since each block became a rank, the cache moves with the block. The flag is now the name of the block's last worker.

## Options

`python -m benchmarks.resize ROW --peer-runs 0 --iterations 100 --quiet 8` at 72e5045, the three builds in turn, twice over.
The 32-core VM had other work, with a load of 9 to 42, so only large differences mean anything. Each figure is one run's
median of one to three, in milliseconds.

| row | measure | all three | only the copies' pages | none |
| --- | --- | --- | --- | --- |
| `large`, 1 GiB | growth, total | 47, 42 | 75, 59 | 96, 62 |
| | shrink, total | 216, 179 | 214, 226 | 157, 230 |
| | overhead of an iteration with a copy | 54, 81 | 56, 59 | 169, 152 |
| `heavy-0`, 4 GiB | growth, total | 223, 287 | 310, 313 | 239, 234 |
| | shrink, total | 497, 223 | 341, 424 | 1,195, 1,185 |
| | overhead of an iteration with a copy | 129-136, 157 | 156, 505 | 1,057, 973 |
| `small`, 120 workers | growth, total | 656, 702 | 670, 914 | 855, 1,333 |
| | shrink, total | 210, 450 | 434, 1,144 | 450, 305 |

**The toy handoff and the pages for arriving blocks went.** Without them a growth of `large` costs about 20 ms more, and
the worst resize of large state took 424 ms, or 0.06% at the higher rate.

`small` is at or over the limit in every column, so it cannot decide. Its last two builds differ in nothing that a state
so small uses, and yet their medians differ by up to 840 ms: 120 workers on a busy host measure the host. On a quiet one the
toy handoff saved 5 ms. Most of this pause comes before the moves, while blocks are built and checkpoints are copied.

**The copies' pages stayed.** I had expected all three to go together. But a copy comes every 10 s or so, not every 10 minutes, and
without kept pages each cost 100 ms more with 1 GiB, and 500 to 900 ms more with 4 GiB. That is up to several percent of a job.

## Not measured

A VM whose host has never backed its pages made the first growth slowest, at 479 ms and once several seconds. That case
could not be had here. It comes once in a machine's life.
