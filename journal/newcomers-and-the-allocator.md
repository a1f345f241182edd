# Why a stencil was late among neighbours

## The problem

`real_solvers.py --seconds 13 heat:6:7+cg:6:7+relax:6:7+integrate:6:7` had heat at 1.16 of its fixed-size time (1.13 to
1.84). Alone it was on time. It never shrank, and it rebalanced its even blocks 8 to 11 times, so the suspects were maps
fitted to noise and a seventh worker on a full memory bus. Only totals had been kept.

Figures are from a rented 32-vCPU AMD EPYC virtual machine that ran nothing else, with glibc 2.36, unless they say otherwise.

## Finding it

Heat was run in the same company with and without room to grow, three times each, at 4b9d58f. Every iteration's timings
and map were kept, and each worker's page faults.

| job | fixed, s | adaptive, s | sizes | worker processes | page faults of each that joined late | kernel time, s |
| --- | --- | --- | --- | --- | --- | --- |
| heat:6:7 | 10.4 | 10.8 | 6 | 6 | | 0.9 |
| heat:6:7 | 13.5 | **16.1** | 6, 7 | 19 | 170,000 to 410,000 | 10.7 |
| heat:6:7 | 13.1 | 13.2 | 6 | 6 | | 0.8 |
| heat:6:6 | 14.0 | 13.0 | 6 | 6 | | 0.8 |
| heat:6:6 | 15.0 | **24.4** | 6 | 12 | 2,800,000 | 51.3 |
| heat:6:6 | 12.8 | 12.3 | 6 | 6 | | 0.8 |

So it was not growth, and the run that spent 39 iterations under other maps was on time. **A run was late just when it
had new worker processes.** The first six made under 1,000 faults each. A list of sizes hides this: a job that leaves a
slow machine, or is moved to empty one, has new workers at the same size. A job alone is seldom moved, and `fixed` never is.

glibc maps a large allocation afresh, until such a mapping is freed. Then it raises that threshold to the freed size, and
trims its heap whenever twice as much is free at the top. Heat's step has two temporaries of a block's size, which is just
that much. A first worker has run `setup`, whose arrays raise the thresholds and leave room inside the heap. A newcomer's
blocks arrive in mappings of their own, so its temporaries are the top of its heap. It gave them back after every sweep of
every block, and faulted them in again. The shadow clock took the time for work, so nothing noticed.

## Options

One sweep of one block, in a lone process on a shared host. The first figure is for a process that made its blocks as
`setup` does, the second for one whose blocks lie in mappings. In milliseconds, the median of 15.

| block | glibc's own thresholds | map from 32 MiB, trim at 64 MiB | map from 32 MiB, trim at 256 MiB |
| --- | --- | --- | --- |
| 0.18 MB | 0.07, **0.22** | 0.07, 0.07 | 0.09, 0.07 |
| 1.3 MB, as in heat | 0.52, **1.65** | 0.50, 0.50 | 0.50, 0.49 |
| 8 MB | 3.8, **5.6** | 3.8, 4.0 | 4.0, 4.1 |
| 32 MB | 23.5, **27.8** | 24.8, 24.2 | 25.2, 24.7 |
| 50 MB | 42.2, 44.0 | 41.2, 43.9 | 43.0, 42.7 |

- **Fix both thresholds, in the agent's environment.** Chosen (e336217). A worker's speed then does not depend on what it
  has done before. 64 MiB is as far as glibc would go by itself, but three temporaries of 30 MB pass it, so the trim is at
  256 MiB. The price is that a process may keep that much which it has freed. It is memory that it has had before.
- **Never map.** Not built. Arrays over 32 MiB would gain too, but a block that left would keep its memory. They cost
  every worker about the same as it is.
- **Rewrite heat without temporaries.** That would mend the example, and leave every user's NumPy code as it was.
- **Teach the gauge to see slow newcomers.** It would keep the promise by undoing moves, and lose what they save.

## After

The whole case with `--seconds 15`, old and new in turn, four pairs each.

| | heat: adaptive over fixed | page faults of a heat newcomer | of a relax worker, fixed | relax's kernel time, fixed |
| --- | --- | --- | --- | --- |
| before | 1.23, 1.96, 1.13, 1.17 | 170,000 to 5,400,000 | 29,000 to 560,000 | 10.4 to 13.8 s |
| after | 1.03, 0.83, 0.87, 1.05 | under 2,000 | 3,000 to 5,000 | 2.7 to 3.8 s |

Relax and integrate had been faulting in fixed-size runs too, and some workers three times as often as others, which looks
like uneven blocks. The two ratios under 0.9 are no gain of the policy's: the four fixed-size runs themselves took from
15.4 to 19.4 s.

## A heap for each thread

Keeping freed memory had a second price, which we saw only in a soak test. A job of 24 blocks of 2.4 MB, whose sizes vary, was
resized among 1 to 4 workers every 2 s and saved constantly. Its oldest worker grew to 455 MB. The blocks fit no reserved
buffer, so the threads that receive and copy them call malloc. glibc gives threads heaps of their own, and each heap kept the
most that it had held.

Resident megabytes of that worker, over 60 requests, one run each, side by side on a busy host:

| option | after 6 requests | after 60 | address space |
| --- | --- | --- | --- |
| as it was | 325 | 428 | 1,043 |
| **one heap** (`MALLOC_ARENA_MAX=1`) | 257 | 261 | 402 |
| map each buffer that was not reserved (89e1644) | 267 | 312 | 1,053 |
| both | 247 | 268 | 409 |

Mapping mends only our own buffers, still crept, and pays for fresh pages each time.
One heap makes threads share malloc's lock, which matters little when a slot is one core. What is left is about the
worker's peak, when it held the whole job: the heap does not shrink with the worker's share. Over all 168 requests it went
from 252 to 289 MB, where it had gone from 301 to 455. So the creep is a quarter of what it was, and we have not shown that it stops.

## Wrong guesses

- **This very cause had been suspected, and ruled out.** Workers were watched for 1.5 s, and new ones faulted no more
  than old ones. The fault sits on an edge: on a shared host, with cg or relax for company, newcomers of the same heat made
  at most 14,000 faults. One look at a run that is on time clears nothing. Count over the runs that fail.
- **Chasing noise.** Heat does rebalance in vain, and is back on its first map within some tens of iterations. Those
  iterations are a few percent slower, and are a small part of the run.
- **False alarms about slow machines.** In 29 spells in which a machine was held to be slow, 19 were over within four
  iterations. Waiting five before asking to leave would have saved 8 of 15 complaints. It was not built: it delays every
  true escape as much, and a needless move is now cheap.
