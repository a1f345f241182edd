# The shadow clock on real cores

Its corrections for neighbours, sizes and slow machines were replaced: see [the baseline on shared cores](baseline-on-shared-cores.md).

## The problem

The shadow clock adds up block timings, so whatever slows a block looks like slack. Every test of it had used made-up
timings or sleep, in which noise is independent and communication is free. `benchmarks/real_solvers.py` holds it against
real fixed-size runs of four solvers.

All figures are from a rented 32-vCPU AMD EPYC virtual machine that ran nothing else, but whose host had other tenants.
Runs lasted 9 to 31 s, with the cloud's and the policy's time shortened 90- to 138-fold.

## What the first runs showed

One pair each, fixed and then adaptive, at 2cefddb. A job is named solver:fixed size:largest size.

| job | time over fixed | shadow error | worker-seconds | rebalances |
| --- | --- | --- | --- | --- |
| heat:8:16 | **1.18** | +15% | 1.16 | 26 |
| heat:24:24 | **1.17** | +11% | 1.17 | 7 |
| cg:8:16 | 1.05 | +1% | 1.05 | 3 |
| cg:24:24 | 1.05 | -1% | 0.96 | 10 |
| relax:8:16 | 1.04 | +5% | 1.26 | 14 |
| relax:24:24 | **1.25** | +27% | 1.11 | 9 |
| heat:6:7, beside the three other solvers | **1.45** | +26% | 1.66 | 18 |

Heat's blocks all do the same work, so each of its rebalances was a mistake. Comparing the two runs iteration by
iteration gave four faults, and a lesson about measuring.

| Seen | Cause | Change (e34c519) |
| --- | --- | --- |
| In a fixed-size run, a worker's time strayed from the others' by 14 to 39% (one standard deviation), with a correlation of 0.4 to 0.7 from one iteration to the next. | Noise was measured between successive iterations, which misses noise that lasts. A slow spell of one core was taken for heavier blocks, or for a slow machine. | `Weights.drift` measures how far the weights miss beyond that noise, on the middle half of the blocks. Every test of significance allows for it. |
| relax:24 communicated for about 12 ms an iteration under the fixed-size map, and 25 to 70 ms once rebalanced. The shadow clock's allowance followed it to 40 ms. | Communication "at fixed size" was measured under any map. | It is capped by what was measured under the fixed-size run's own map. If the wall clock shows a loss, the job goes back to that map (`homing.py`). |
| relax:8, on one machine, fell to 0.77 of the true clock while its blocks ran at 0.92, and grew to 15 workers to catch up. | By all signs, the microseconds that follow a reduction were taken for a serial phase, and their wobble for a slow machine. | A serial phase vouches for a machine only if it is 1% of an iteration. |
| At fixed size, integrate's shadow clock ran 5% ahead of its own wall clock. | With no collective, workers run an iteration ahead, so not every slowest worker is waited for. | The clock is scaled by the measured ratio, when that is under 1. |

`tests/autoscale/test_real_cores.py` plays each back with made-up timings, and each test fails without its change. With
24 cores that wander by 15% at a correlation of 0.8, 600 iterations had 119 rebalances and a shadow error of -13%; now
they have 4 and -1%. The price is paid where a core stays slow for a hundred iterations: there rebalancing used to gain
8%, and now gains 4%. On eleven simulated workloads (8 jobs or so of each, run alone) no cost moved by over 0.03%.

**The lesson.** The host's own speed wandered. With no resize, cg's blocks took up to 1.47 times as long in one run as at
the same iterations of the run before. A 10% promise cannot be judged from runs in turn on such a host, and part of the
table above is this. So the benchmark gained `--together`, which runs each pair side by side.

## After the changes

Side by side, the four solvers at 6 and 14 workers took 0.93 to 1.08 of their fixed-size runs' time in 24 pairs, with a
shadow error of -8% to +6%. That is weak evidence for the clock at other sizes, since only
one of those runs resized. In eight earlier pairs three did: cg went from 6 to 5 and from 14 to 12 and 13, and relax from
6 to 5 and back. They took 1.03, 1.06 and 0.99, with errors of -3%, 0% and -5%, and saved 3%, 1% and 7%. Sizes and method
both differ from the first table's, so the two are not a clean before and after. Heat still rebalances about 4 times a run.

## The late cases again

At 7911a60, three pairs each, in turn with `--seconds 13`; the last two side by side with `--together --seconds 15`.
Every answer was right, in the same bits. The later doubt about overhead (f1516f3) has not been measured on these.

| job | time at first (one pair) | time now | shadow error | worker-seconds | rebalances |
| --- | --- | --- | --- | --- | --- |
| heat:8:16 | **1.18** | 1.05 (1.05 to 1.09) | +1% (0 to +5) | 1.05 | 5, 0, 3 |
| heat:24:24 | **1.17** | 1.04 (0.96 to 1.07) | 0% (-8 to +1) | 1.04 | 0, 0, 3 |
| relax:24:24 | **1.25** | 1.05 (0.99 to 1.09) | -2% (-5 to +13) | 1.05 | 8, 9, 3 |
| heat:6:7, beside the next three | **1.45** | **1.16 (1.13 to 1.84)** | -3% (-3 to +63) | 1.19 | 8, 11, 10 |
| cg:6:7 | | 1.02 (1.00 to 1.03) | -4% (-7 to -4) | 1.08 | 10, 11, 5 |
| relax:6:7 | | 0.98 (0.93 to 1.02) | -2% (-10 to +1) | 1.02 | 8, 2, 6 |
| integrate:6:7 | | 1.02 (0.91 to 1.06) | +2% (-9 to +4) | 1.02 | 4, 0, 4 |
| relax:8:12, joined midway by heat:16:16 | | 1.07 (1.07 to **1.13**) | +1% (0 to +6) | 1.07 | 7, 8, 8 |
| cg-small:14:14 | | 1.00 (0.99 to 1.03) | -4% (-4 to 0) | 1.00 | 0, 0, 0 |
| relax-lull:14:14 | | 1.03 (0.98 to 1.03) | +4% (0 to +4) | 0.93 | 17, 14, 14 |

The three that run alone are now on time. **Heat among neighbours is still a miss.** Its runs, in order:

| fixed: wall, shadow | adaptive: wall, shadow | adaptive's sizes |
| --- | --- | --- |
| 15.17 s, 14.26 s | 18.13 s, 15.46 s | 6, 7 |
| 15.98 s, 15.14 s | 29.46 s, 26.05 s | 6, 7 |
| 16.04 s, 15.23 s | 18.52 s, 15.58 s | 6, 7, 6 |

Only totals were kept, so this narrows the cause without finding it.

- **It never shrank below its fixed size, and it was late by its own clock too.** Wall over shadow was 1.13 to 1.19,
  against 1.05 to 1.06 under `fixed`. In the first and third runs the clock was within 3% of the fixed-size runs, and over
  2 s went elsewhere. A seventh worker, all that it was allowed, did not win that back.
- **Its blocks are even, yet it rebalanced 8 to 11 times.** Alone, 5 rebalances added about 1% to wall over shadow, so
  the pauses are unlikely to be all of it. The suspects are maps fitted to the neighbours' passing demand for memory, and
  a seventh worker that adds to that demand. Running heat:6:6 in the same company would tell the two apart.
- **The run of 29 s is something else.** Its blocks themselves were timed as slower, and the clock took that for work.
  The three other jobs took their usual 12 to 16 s, so the whole host was not slow then, and heat ran its last 13 s alone.
  Either growth slowed its blocks, as in "What is left", or the host slowed later.

The one late run of relax:8:12 was the one that went to 7 workers and back, with its clock 6% long. Its other two runs
never resized and still took 1.07, so rebalancing gained it nothing. Nor did it gain relax:24:24 anything.

The cause turned out to be the allocator after all: see [newcomers-and-the-allocator.md](newcomers-and-the-allocator.md).

Of the cases with room to shrink, relax-lull went to 8 workers in two runs of three, and saved 7% in each. cg-small never
left 14.

## Wrong guesses

- **The allocator.** New workers seemed slower than old ones, and glibc returning temporaries to the kernel would explain
  it. But workers made about 20 page faults in 1.5 s, new or old, apart from one spell in which all made 3,000 alike.
  Raising the trim threshold was dropped. The guess was right, and dropping it was the mistake.
- **Moved blocks run slower**, from where their arrays land. Over four resizes, moved and unmoved blocks of heat both took
  about 3 ms.
- **Judging each rebalance afterwards would cure the chasing.** It was not built as the cure: undoing a bad map is a true
  gain, so half the moves would pass. The weights had to stop believing the noise.
- **The examples were right.** The benchmark's check of answers found integrate off by 2e-4 at a tolerance of 1e-8. Over
  a panel of several waves the two halves can agree with the whole by chance (1de4297).

## What is left

- **relax:8:12 beside a late heat:16:16 has got worse**: 1.80, 1.44 and 1.20 at 35a0465, from 1.07 to 1.13 at 7911a60. The
  host took cores away during the first. Then it never grew. Now it [makes up for its communication](making-up-for-communication.md),
  and went to 12 workers twice in every run, with its shadow clock 16 to 34% long. Growth onto a memory bus that the
  neighbour has filled is the suspect. It was not traced. Since 8c64057 a job with large state makes up for nothing. But
  on another rented host the miss did not come back: 0.93, 1.03 and 1.06 before that change, and 0.88, 1.04 and 1.04 after,
  with resizes down from 3-4 to 0-2. Six more pairs gave 1.03 to 1.08, and one of 1.50, where the adaptive run took its
  usual 10 s and the fixed-size run only 6.9. So the host's noise may have been much of it. The job still grows to catch up.
- **A map fitted to a lull is kept into the swell.** Relax's busiest worker then took up to 1.27 times as long as under the
  fixed-size map. Going home after a quarter of an iteration of running losses was tried on recorded timings. It changed
  the mean times by -0.6%, +1.3% and -0.1% at 4, 8 and 12 workers, with more moves, and was dropped.
- **A neighbour that slows all of a job's blocks alike is load**, as far as timings can tell. The promise is then kept
  against a fixed-size run with the same neighbour, not against one alone. A fixed reference kernel, timed on each
  worker, could tell them apart; it has not been tried.
- **The effect of size is hard to learn on a noisy host.** At 15 workers relax:8's blocks took 1.1 to 1.4 times as long,
  and the shadow clock took most of that for slack. A jump of that size at a resize does not stand out when the host
  makes such jumps by itself. Growth past the fixed size is the dangerous direction; shrinking errs the safe way.
- **Communication is taken as constant.** Relax waits for its neighbours in proportion to its work, so in a swell the
  shadow clock fell up to 17% short. That costs savings, not the promise.

## The last figures of `real_solvers.py`

The [real fleet](real-fleet.md) has replaced this benchmark, which is in commit 4697f7e.

`python benchmarks/real_solvers.py CASE...` runs the examples under `adaptive` and `fixed`, and checks their answers. These
figures are of commit eb9868c with `--seconds 15`, on a rented 32-vCPU AMD EPYC, with iterations of 30 to 200 ms. The
cloud's and the policy's time was shortened 120-fold. Each is a median and range of three ratios to fixed-size runs.

**Side by side** (`--together`), each run against the fixed-size run beside it.

| job:fixed size:largest | time | shadow clock's error | worker-seconds | sizes |
| --- | --- | --- | --- | --- |
| heat:6:12 (memory-bound) | 1.01 (0.99 to 1.01) | -3% (-5 to -3) | 1.01 (0.99 to 1.01) | 6 |
| heat:14:14 | 1.00 (1.00 to 1.01) | -10% (-10 to -7) | 1.00 (1.00 to 1.01) | 14 |
| cg:6:12 (40 reductions an iteration) | 0.98 (0.94 to 1.02) | -6% (-9 to -3) | 1.00 (0.98 to 1.03) | 6-8 |
| cg:14:14 | 1.03 (1.01 to 1.09) | -1% (-3 to 0) | 1.03 (1.01 to 1.09) | 14 |
| cg-small:14:14 | 1.00 (0.99 to 1.00) | -2% (-3 to -2) | 1.00 (0.99 to 1.00) | 14 |
| relax:6:12 | 0.98 (0.98 to 1.00) | -3% (-5 to -2) | 1.11 (1.00 to 1.11) | 6-12 |
| relax:14:14 | 1.08 (1.03 to 1.09) | -6% (-6 to -1) | 1.08 (1.03 to 1.09) | 14 |
| relax-lull:14:14 | 0.96 (0.96 to 1.00) | -5% (-7 to +1) | 0.96 (0.90 to 1.00) | 8-14 |
| integrate:6:12 | 1.00 (0.93 to **1.104**) | +3% (+1 to +10) | 1.07 (1.00 to 1.10) | 6-7 |
| integrate:14:14 | 1.00 (0.99 to 1.01) | -2% (-2 to 0) | 1.00 (0.99 to 1.01) | 14 |
| heat:3:4, sharing machines with the next two | 1.00 (0.99 to 1.00) | -4% (-5 to -4) | 1.00 (0.99 to 1.00) | 3 |
| cg:3:4, sharing | 1.07 (0.87 to **1.12**) | +4% (-22 to +6) | 1.11 (1.07 to 1.13) | 3-4 |
| relax:3:4, sharing | 0.93 (0.90 to 0.95) | -6% (-8 to 0) | 1.13 (1.02 to 1.15) | 3-4 |

**In turn**, each run against the median fixed-size run, so the host's own wandering is in the ratios.

| job:fixed size:largest | time | shadow clock's error | worker-seconds | sizes |
| --- | --- | --- | --- | --- |
| heat:6:7, sharing machines with the next three | 0.99 (0.95 to 1.00) | -6% (-6 to -4) | 1.04 (1.00 to 1.05) | 6-7 |
| cg:6:7, sharing | 0.99 (0.99 to 1.02) | -5% (-8 to -3) | 1.05 (1.04 to 1.09) | 6-7 |
| relax:6:7, sharing | 0.99 (0.98 to 1.00) | -8% (-10 to -8) | 1.10 (1.09 to 1.11) | 6-7 |
| integrate:6:7, sharing | 0.99 (0.97 to 1.04) | -1% (-6 to +4) | 0.99 (0.97 to 1.04) | 6 |
| relax:24:24 | 1.04 (1.03 to 1.05) | -3% (-3 to -3) | 1.04 (1.03 to 1.05) | 24 |
| relax:8:12, joined midway by heat at 16 (nine ratios) | 1.03 (0.78 to **1.15**) | -6% (-27 to +5) | 1.16 (0.78 to 1.28) | 8-12 |

**Every median keeps the promise, and five of the 63 single ratios do not.** The last row pools two sets of runs, and
**the first set was late by its median**: three ratios of 1.10 to 1.15. The second had six of 0.78 to 1.11, and alternated
with commit 86e397c, which had 1.05 to 1.32. That row's fixed-size runs took 7.5 to 13.0 s. Only `relax-lull` saves
anything, and a solver that grows to catch up costs up to a fifth more worker time.

Single runs mean little. With `--policy fixed`, on a shared host, 12 pairs of fixed-size runs side by side had ratios of
0.98 to 1.10. In turn, four fixed-size runs of the sharing heat took 15.4 to 19.4 s.
