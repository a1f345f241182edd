# Maps that fray

## Problem

On 984 hosts of one core, the seven late jobs spent 6 to 9% of their time on overhead, and we did not know why
([fleet-run.md](fleet-run.md)). We mended the shadow clock, and a run on larger hosts was clean. That proved little.

So we ran just those seven jobs on 36 hosts of one core, with up to 2 ms of jitter on each. Sleep fills the compute. It
costs a fiftieth of the large run, and it showed the same overheads at once. **With the mended clock, two were still late.**

The histories hold every map, so we counted the pairs of workers that hold neighbouring blocks. Each pair is a message in
every exchange. This is `fleet-273`, whose iterations take 0.64 s in its lulls:

| iterations | workers | pairs | of which between machines | overhead, median, ms |
| --- | --- | --- | --- | --- |
| 0-69 | 56 | 224 | 24 | 50 |
| 420-489 | 50 | 614 | 325 | 151 |
| 490-559 | 60 | 733 | 487 | 191 |
| 560-623 | 69 | 1,297 | 945 | 293 |

A handoff moves as few blocks as it can, so a newcomer gets scraps from many workers, and nothing ever undid that. It also
fed on itself. More messages mean longer waits for a core; those are timed as work; the balancer moves a few dozen blocks
to even them out; and the job, now behind, grows, which adds more scraps.

[The partitioner was chosen](partitioning.md) by the part of the edges that it cut, where it beat cutting anew, 38% to 44%.
That was the wrong measure for small state. Letters are batched, so an edge costs next to nothing and a pair costs a TLS
record and two wake-ups. Neither the simulator nor a 32-core host charges much for a pair.

## Options

On made-up timings: a grid of 1,440 equal blocks through 12 random resizes between 40 and 120 workers.

| map | pairs | between machines | blocks moved | planning, ms |
| --- | --- | --- | --- | --- |
| always the nearest | 905 | 598 | 19% | 1.6 |
| cut anew when it repays, with 2 ms of overhead | 905 | 598 | 19% | 1.6 |
| the same, with 10 ms | 544 | 167 | 57% | 3.5 |
| the same, with 30 ms | 380 | 47 | 84% | 3.1 |

The busiest worker's load is the same in every row. With a hot spot, or log-normal weights, the fresh map needs trimming,
and pairs between machines fall only to a half or a third. Always cutting anew was not run live: it moves four times as
much where messages are nearly free, and large state could not bear it.

A message's price comes from the job's own overhead, which is put down to its messages and its blocks alike. One between
machines counts three times. Those weights are a rough reading of the first run's tables, not a fit.

Live, on the same 36 hosts, one run each. Every answer was right.

| code | late | worst stretch | overhead, of each job's time | changes of map | their pauses, s a job-hour | bill |
| --- | --- | --- | --- | --- | --- | --- |
| 86e397c | 2 | 1.122 | 6.7-12.1% | 143 | 33 | 380 |
| cutting anew, and a rebalance must pay for its messages (ec0b5a0, on 86e397c) | 1 | 1.104 | 5.0-7.1% | 78 | 12 | 356 |
| no rebalance for a gain that a wait for a core could explain, and drains that respect slack (19915cb) | 0 | 1.086 | 6.6-8.4% | 50 | 16 | 363 |
| the wait for a core counts in the load, with a [cushion](rough-hosts.md) against it (74198b8) | 0 | 1.043 | 5.6-9.3% | 63 | 19 | 390 |

We expected the larger moves to pause jobs for longer, and they did not. The worst pause fell from 1.9 s to 0.9 and 1.2 s,
perhaps because a fresh map reuses links that exist, where scraps need hundreds of new ones.

The job that was still late in the second row had shrunk with 3 s of slack. Its load then read 0.99 while its slack drained
into the doubt, and it asked to grow only at -3 s. The last row's change answers that, at a price: these seven, picked for their
overhead and with no other jobs to share with, then cost 1.04 of their dedicated bill of 375.

## What failed

Our first try ran 4835962 and 86e397c side by side, two machines to a core, to give both the same hosts. That saturated the
cores. Overhead was 16-32%, all seven jobs were late under both, and the worst stretch was 1.355 under both. It told us
nothing about the shadow clock, but it was where we first saw the pairs grow. Today's code has not been run in that state.

## What is left

- A job with over 1 MiB a worker still frays. [Regions](slow-links.md#regions) keep its cut between machines small, but
  only when its letters are large.
- Runs of blocks are compact only if neighbours have near numbers. If they do not, the count says so, and nothing changes.
- A fresh map does not mend placement. A job whose workers lie in ones and twos on many machines pays for that too.
