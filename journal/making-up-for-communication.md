# When to stop making up for communication

## The problem

Since 58c6f56 the shadow clock allows for no communication up to a fifth of an iteration, and a job takes a few more workers
to make up for it. That keeps replayed jobs on crowded hosts on time beside an ideal run ([fleet-run.md](fleet-run.md)).
But real solvers live in that range: relax waits for its neighbours for 12 to 25% of an iteration. More workers make it
wait more, and on a full memory bus they gain nothing.

All figures here are from made-up timings (`tests/autoscale/rig.py`) or simulation. The job has 96 blocks of 1 MiB, a fixed
size of 8 and a largest of 16, and 10% noise. It runs for half an hour, with four seeds. Each cell has the worst time and
the mean worker time, both over those of the fixed-size run with its communication.

| communication at fixed size | with more workers | before 58c6f56 | always make up | give up at 5% | give up at 10% |
| --- | --- | --- | --- | --- | --- |
| 12% | nothing changes | 1.04, 1.00 | 0.93, 1.04 | 0.99, 1.01 | 0.93, 1.04 |
| 20% | nothing changes | 1.02, 1.00 | 0.83, 1.08 | 1.00, 1.00 | 0.98, 1.01 |
| 30% | it grows in proportion | 1.03, 0.99 | 0.86, **1.52** | 1.00, 1.00 | 1.00, 1.01 |
| 12% | blocks slow in proportion | 1.04, 1.00 | 1.02, 1.14 | 1.00, 1.02 | 1.02, 1.14 |
| 30% | both | 1.03, 0.99 | **1.22, 2.19** | 1.00, 1.01 | 1.00, 1.01 |
| 20% | both, and more steeply | 1.02, 1.00 | **1.36, 1.75** | 1.00, 1.01 | 1.01, 1.02 |

So chasing the ideal run could double the bill, and break the promise about the real one. A job that could not grow was
also shown as late for as long as it ran.

## Options

Each was also run on `fleet.json`, with 30 ms of overhead an iteration and 1 ms a block. Always making up has no late job there.

1. **Give up once growth has cost 5% more than the fixed-size run**, and credit the past. The rows above fell to about 1.00,
   but for two that stayed grown, at 1.11 and 1.24. They had grown in small steps, each hidden in the noise, and believed
   that it helped. One job of the fleet gave up at 16 workers for 9, and ended at 1.114.
2. **Also send the job back to its fixed size when it gives up, and count the whole run's bill**, so that what it saved in
   a lull pays for growth later. That is the 5% column. It gave up on a job that 7% more would have kept on time.
3. **The same at 10%.** Chosen (64741ec). The fleet has no late job, and bills 10,091 against 10,092. The price is the
   fourth row: a step from 8 to 9 workers is too small to tell from noise, so the job pays for it to the end.

Giving up is for good. It is not open to a job whose withheld communication is under 0.5% of its time, since that job grew
for another reason. The last 4% is never allowed for, so the shadow clock still runs short by that much.

## Growth on a full memory bus

The expected effect of size was the same on both sides of the fixed size: 7% at a third of it. That suits caches. A full
bus can cancel all of the gain, and under noise so large a jump was put down to chance. A job of 32 workers grew to 48 for
five sixths of its iterations, with 20% noise on each. This is the cautious bound on its shadow clock over the truth, for
eight seeds. Above 1 it is false slack.

| blocks slow as this power of the size | before | five times the doubt above the fixed size (5978124) |
| --- | --- | --- |
| 0 | 0.97 | 0.87 to 0.91 |
| 0.3 | 1.05 to 1.06 | 0.94 to 0.96 |
| 0.6 | 1.15 to 1.16 | 0.98 to 1.04 |
| 1 | 1.29 to 1.31 | 1.03 to 1.15 |

The first row is the price, and the last is what is left. With 1% noise the bound is 0.95 to 0.99 in every row. Jobs with
small state are not touched.
