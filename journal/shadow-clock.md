# The shadow clock, and what must not look like slack

Its corrections for neighbours, sizes and slow machines were replaced: see [the baseline on shared cores](baseline-on-shared-cores.md).

**Problem.** The promise is about a run that never happens. The gauge adds up, phase by phase, the slowest worker that a
fixed-size run would have had. Anything that slows blocks for another reason then looks like slack. Figures here are from
made-up timings and simulation; real cores are another matter.

With exact timings the sum was within 0.15% of the yardstick's fixed-size time for the `swings` jobs that we looked at.
The rest is the luck of the draw, since another run has other noise. So the policy spends the shadow clock less a doubt:
0.3%, plus three standard errors. That came to 0.3-0.7% on long jobs, and 2.7% on a noisy one of three minutes.

## Communication

A real fixed-size run communicates, and the yardstick's does not. Allowing for all overhead makes a job late by the
yardstick; allowing for none makes a solver with 50 reductions late for ever, and it would grow to its limit in vain.
So overhead of up to 6% of an iteration comes out of the stretch. From 10% on, no run could meet the ideal, and all of it
is allowed for. In between is a straight line. It is measured at fixed size, and never taken as more than it is now.
Those bounds have since moved: see [making-up-for-communication.md](making-up-for-communication.md).

## The size itself

Blocks run slower when a worker's share outgrows its cache, or more workers share a memory bus.

1. *Multiply up the jump measured at each resize.* Not built: with 10% noise on an iteration each jump is off by several
   percent, and a chain of ten would drift by more than the whole stretch.
2. *Fit one exponent on each side of the fixed size to all the jumps.* Chosen. It cannot drift, and since the clock is
   kept by size, a new fit corrects the past too.

A fit to noise would cost as much as the effect, so it starts from what physics allows: nothing where a worker's state is
far under 2 MiB, and about 7% at a third of the size where it is larger. That much is doubted until evidence narrows it.
Evidence of 4.5 standard errors overrules either.

**That made a job late.** In 400 simulated jobs with no such effect none was found, and we took it for safe. Then one of the
800 in `swings` ended at a stretch of 1.32. Its noise dipped just after its first shrink, when the noise had been sampled
only twice, both calm. The fit "proved" an exponent of -0.55, the shadow clock ran fast, and the job shrank to spend it.
Now a young estimate of the noise is widened, and one resize counts for at most 3 standard errors in favour of more slack,
so three must agree. Evidence for *less* slack is still believed at once. Only the whole workload showed this; no sample did.

## Slow machines

A machine is slow if all of its blocks have slowed alike beside the other machines', or if blocks speed up on leaving it.

- **Winner's curse.** Blocks are moved *because* their estimated weights are high, so they seem to speed up on leaving.
  That put factors of 1.12 to 1.27 on sound machines in 4 jobs of 400, and one job's shadow clock ended 8.5% short. The
  weights' own error now counts in full, not averaged over the group, and those cases are gone.
- **A change in the middle of a window** was measured at half its size, and the rest went into the weights. A machine that
  had recovered stayed at 1.7, and then its neighbour was blamed. The newest sample is now asked first.
- **A job on one machine** has nothing to compare with. Its serial phase serves as a canary: load seldom changes serial and
  parallel work by the same factor at once. A job on one machine with no serial phase stays blind.
- **A frozen worker** charges the lost time to whichever block it was in. The first time that a block makes an iteration
  three times too long, it is not believed. Real work comes back to the same block, and then it is.

## Tiny iterations

A real stencil with 4 ms iterations was rebalanced 20 times in 1.9 s: the scheduler's whims outlast an iteration, so they
passed for changes in the blocks. The gauge now learns from batches of at least 0.25 s. With one worker in turn running at
half speed, 1,500 such iterations make 4 rebalances, down from 103.

## Cost

A simulated iteration of `swings`, with its costs drawn and the policy asked, took 98 µs of CPU, about half in the gauge.
NumPy imports `numpy.ma` on the first `median` or `unique`, and a first partition took 80-120 ms on a busy machine; the
gauge now imports it up front.
