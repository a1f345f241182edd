# Large state behind slow links

## Problem

On four VMs capped at 1 Gbit/s, with Garage on three more, growing from 8 to 16 workers with 1 GiB lost 567 and 958 ms,
and shrinking 263 and 361 ms, where the target is 26. Uploads slowed `heavy-0` by 20-40%, and it ran slower after it had
grown (0.8 s against 0.63 s). That was one run, and `heavy-0`'s answer was not checked.

`benchmarks/slow_network` rebuilds the case on one host: a namespace for each machine, a token bucket with a 50 ms queue
each way, CUBIC, and no added delay. It showed the same things at once: growths of 67, 441, 981 and 2,772 ms, of which
the three large ones met an upload, and `heavy-0` going from 0.65 s to 0.77 s. Sleep fills the compute throughout. The
figures here are single runs on six cores of a busy host; those of a quiet one are in [the measurements](measurements.md#across-machines).

## Uploads

TCP fills the queue before the link, and the job's messages wait in it. The cost is one queue for each round trip that
the job makes, so a stencil with one reduction lost 18 ms an iteration, and a solver with 50 lost 730 ms, or 17% of all
its time.

Options that were reasoned about and not built:

- **Count the slowdown in the interval.** The solver's 3.2 s a checkpoint would put checkpoints over 5 minutes apart, and
  the other jobs on the machine would still suffer.
- **Send only while no message is in flight.** A solver with 50 reductions has no such moment, and one job cannot know
  another's.
- **A fixed rate.** It is wrong for every network but one.
- **Socket priority.** It helps only where the queue is in the sender's own kernel, and in a cloud it is not.

So each upload finds the link's rate from its own round trips, and stays below it (`net/pace.py`). The kernel does the
pacing. The S3 client hides its sockets, and sends each part of 8 MiB in one burst however slowly it is fed. We find the
sockets among the process's descriptors. That is inelegant, but the alternatives were a proxy or our own S3 client, either
of which would put every byte through Python; and if the search fails, an upload is merely unpaced.

| 16 workers, 1 GiB, one reduction | mean overhead: quiet, uploading, ms | copy to saved, median, s | time lost |
| --- | --- | --- | --- |
| unpaced | 17.4, 35.2 | 4.8 | 1.32% |
| paced | 17.5, 17.5 | 7.5 | 0.46% |
| paced, with BBR and packets of 60 kB | 15.7, 17.4 | 6.4 | 0.40% |
| unpaced, at 10 Gbit/s | 14.1, 18.1 | 2.1 | 0.82% |
| paced, at 10 Gbit/s | 14.3, 17.4 | 6.5 | 0.61% |

**The price is lost work.** The interval is three times the upload, so the cycle grew from 19 s to 25-28 s. It is worst
where the store is the limit, as in the last row: a busy receiver answers late, which looks like a queue.

Three versions of the rule were wrong:

- After a fall it rose as slowly as it does near a known limit. One worker met a hiccup in its first second, and took 15 s
  where the rest took 6. A fall now keeps a quarter of the confidence.
- All rates rose by the same share, so nothing evened them: one connection reached 36 MB/s while another had 5. The
  slowest decides when a checkpoint is saved. The rise now goes with the square root of the rate.
- It could yield for ever. Behind a link that somebody else keeps full, 256 MiB would have taken 268 s, and outlasted a
  preemption notice. The rate now never falls below what ends the part in a minute.

### Would a plain rate limit do?

Pacing takes about 200 lines, so we compared it with a sleep in the S3 upload of 10 MB/s a worker, chosen to suit eight
workers on 1 Gbit/s. These are single runs of `benchmarks.slow_network` at b07f057, over 1 to 6 checkpoints, with 16 workers
and 1 GiB. Sleep fills the compute. The workers and the store shared four cores of a busy host.

| time lost to checkpoints | unpaced | paced | plain limit |
| --- | --- | --- | --- |
| `large-saves`, 1 Gbit/s | 1.7% | 1.1% | 1.3% |
| `solver-saves`, 1 Gbit/s | 11.1% | 6.3% | 6.9% |
| `solver-saves`, 400 Mbit/s | not run | 6.4% | no figure |

At 400 Mbit/s the paced job ended in 224 s. With the plain limit it had not ended when we stopped it at 270 s. Three more runs
with the plain limit are left out, because other work took their cores.

So some limit matters to a job's time, and a plain one is about as good on the link that it was chosen for. But somebody would have to
know each link's rate and how many workers share it. Pacing stays.

That verdict leant on a run that never ended, so we repeated the comparison at f8faee9, meaning to delete the pacing if it
did not hold. The plain limit was again 10 MB/s a worker, as a sleep between the slices of 1 MiB that `S3Blobs.put` feeds to its client. Each
row is one run of `python -m benchmarks.slow_network solver-saves --iterations 200 --mbit N`, over 1 to 3 cycles, on eight cores
that other work also used (load 9 to 57 on 32 cores). Sleep fills the compute.

| link | upload | mean overhead: quiet, uploading, ms | copy to saved, median, s | time lost |
| --- | --- | --- | --- | --- |
| 400 Mbit/s | paced | 180, 252 | 32 | 4.0% |
| | paced | 638, 345 | 33 | spoilt |
| | paced, at 219e05e | 268, 295 | 18 | 1.6% |
| | plain limit | 188, 1,109 | 25 | 18.3% |
| | plain limit | 332, 1,197 | 24 | 14.9% |
| 1 Gbit/s | paced | 247, 288 | 17 | 2.8% |
| | paced | 855, 627 | 22 | spoilt |
| | plain limit | 196, 404 | 15 | 7.6% |
| | plain limit | 177, 360 | 14 | 5.2% |

In the two spoilt runs, other work made the quiet iterations slower than the uploading ones, and the time lost came out below zero.
The same noise may flatter the other paced runs. It cannot explain the gap at 400 Mbit/s, where an uploading iteration lost 0.25-0.35 s in
all three paced runs and over 1.1 s in both plain ones. There the plain limit alone takes more than the 10% that a job is allowed. It did worse
at 1 Gbit/s too, perhaps because the client still sends each part of 8 MiB in one burst. A lower limit would suit the slower link, and would
slow the saves on every faster one; we did not run that. So pacing stays, now in one module, `transport/pacing.py`.

## An upload beside a move

Pacing is not enough. A wave is sized for the whole link, and an upload takes most of a second to get out of its way.

| an upload under way | shrinks of 16 -> 8 | longest, ms | boundaries |
| --- | --- | --- | --- |
| yields | 4 | 144, 197, 224, 295 | 31-33 |
| crawls, at 0.5 MB/s a connection | 4, two of them beside an upload | 4, 6, 7, 9 | 17-21 |

The first row is `Saving.urge` with `"yield"` in place of `"crawl"`.
Making the resize wait for the upload was not built, since growth would come up to a minute late. An upload cannot stop
altogether, or its requests would time out.

A leaver waits for its upload, so beside a shrink the crawl ends after 30 s. That cost one shrink of `heavy-0` 1.9 s, and
we accept it: the other choice is a rollback when the machine's notice runs out.

A checkpoint waited only one interval for a resize, so one fell inside each 87 s growth of `heavy-0`, and the longest
iterations lost 364-410 ms. It could only crawl anyway. It now waits for a lengthy move, and the longest lost 19 ms.

## Waves

A link was busy for at most half of the parallel time, which gave one or two blocks a boundary. The true limit is that a
block be in while there is time to compute it, and then a neighbour that waits for it. With that, 8 -> 16 takes about 21
boundaries and 9 s, where it took 30 and 13.6 s. The link alone needs 4.3 s.

- The first version took a shrink's deadline from the load at its end, and lost 345-929 ms each time.
- At 400 Mbit/s the first two waves of every growth cost 0.3 s each. The speed was a guess, and it was guessed anew each
  time, because the coordinator had moved. The first waves are now half the size, and a successor inherits the speed.

Computing a block first on the giver, and sending it while the iteration goes on, was not built. A block is not at rest
until its step returns, and with a reduction in the step all blocks return together. Sending a copy early and the changed
pages later would suit the replayed job, which touches 2 rows of 64, and no real stencil.

## Regions

The partitioner moves as few blocks as it can, so a new machine got a run of blocks from every worker. For `heavy-0` that
put 257 edges of 175 kB on one link, which is 0.36 s of each iteration. `policy/regions.py` passes the same amount of work
between the same hosts, but grows it from one seed, always by the block that uncuts the most edges.

| grid, workers | edges on the busiest link: before, after | blocks moved | of which between hosts |
| --- | --- | --- | --- |
| 384 blocks, 16 -> 24 | 257, 46 | 128, 164 | 128, 128 |
| 1,152 blocks, 32 -> 48 | 385, 74 | 384, 427 | 384, 384 |
| 1,152 blocks of an irregular mesh, 32 -> 48 | 440, 86 | 384, 610 | 384, 384 |

It takes 3-14 ms. Blocks change host in the order of that growth, so the cut stays as small on the way. Because it moves
more, it is used only when measured letters would keep a link busy for a quarter of the parallel time.

The remaining letters left whenever their block's turn came, some at the very end of the phase. Blocks that send large
letters to another machine now run first.

| `heavy-0` at 24 workers | overhead, ms | iteration, s |
| --- | --- | --- |
| as it was | 231 | 0.767 |
| regions | 48 | 0.588 |
| regions, and those blocks first | 18 | 0.575 |

## The gap between the namespaces and the VMs

On separate machines, with Garage, a growth of 1 GiB lost 165 ms where the namespaces showed 24. We went back with
86e397c, to two other VMs and the in-memory store, and looked at every iteration and every wave.

| two runs | how many | median overhead, ms | over 35 ms |
| --- | --- | --- | --- |
| with no move and no copy | 402 | 8.3 and 8.7 | 2.2% |
| with a wave | 341 | 8.7 and 9.0 | 1.7% and 5.4% |

Growths lost -15, 1, 9, 29, 42 and 204 ms, and shrinks 88 to 419. So the 165 did not come back as a median, and an ordinary
wave costs under a millisecond. The totals are made of single iterations that lose 30 to 280 ms, and one in 45 does that
with nothing moving at all: an idle round trip of 2.2 ms had a worst of 57. A resize spans 27 iterations, so about half
would meet such a hiccup even if moving were free. **No design can show a p99 under 26 ms on these machines.** But waves
met them more often in one run, and shrinks lost 2-3 ms in every iteration, so part of the miss is ours.

The link's speed is learnt badly. An acknowledgement waits for two to four stretches of compute, so a wave of one block,
which needs 68 ms, is timed at 128 to 191. The estimate swung between 0.78 and 2.3 of the guess, where the truth was 0.8,
and a shrink began with up to 24 waves of one block. Timing parcels in the receiver's thread would end a resize about a
third sooner. We did not build it: it would fill the link more exactly, and so leave less room for a hiccup.

### With Garage again

On three more VMs, capped at 1 Gbit/s and with Garage on another three, we ran the old and the new code in turn, once each. Milliseconds,
as median / worst of four resizes each way:

| commit | growth: longest | total | shrink: longest | total | boundaries | overhead of an iteration with a copy, at 8 workers |
| --- | --- | --- | --- | --- | --- | --- |
| 86e397c | 83 / 178 | 123 / 508 | 144 / 264 | 363 / 570 | 53-60 | 220 |
| eb9868c | 142 / 272 | 276 / 437 | 187 / 217 | 292 / 632 | 50-52 | 18 |

Copies got cheaper, and moves did not. **Here the miss is ours:** no quiet iteration had over 60 ms of overhead, while about one wave
in 25 had 60 to 280. A usual wave still cost nothing. Each stall also teaches the planner that the link is slow, so it falls to one
block a wave and takes twice as long as it need. The hosts counted thousands of retransmissions, and the stalls look like TCP's
timers after a lost packet. But those counts include a fault campaign, so that is a guess. Pacing the moves as we pace uploads, and
timing them at the receiver, are what we would try next. Both need real links to judge.

## What is left

- With pacing, the solver with 50 reductions still lost 3.6% of its time. Its 16 polling workers and the store shared six
  cores, so the link's part in that is unknown.
- A total sums 20 to 130 iterations, so a millisecond of drift in each is as large as the target. The benchmark's
  "beyond the larger size" was meant to take the ordinary overhead out. It was often well below zero, and we do not quote it.
- A move hides only behind compute that does not need the block. A solver with many reductions an iteration stops at the
  first one, and so pays for the whole transfer. This was not measured.
- Moves and constant data are not paced. They fill the link for the machine's other jobs, and constant data does so for
  its own job too. Nor are restores, or checkpoints in a shared folder.
- Finding the limit means touching it. At 400 Mbit/s with a queue of only 10 ms, an upload's first rise cost two
  iterations 0.25 and 0.3 s each.
