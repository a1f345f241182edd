# Changing work must not pass for a slow core

Its corrections for neighbours, sizes and slow machines were replaced: see [the baseline on shared cores](baseline-on-shared-cores.md).

## The problem

On 4 cores [the demo's job](demo.md) took up to 1.22 times its fixed-size run, while the policy saw under 1. We recorded all of the gauge's input
in two demos, with real compute on a busy host, and replayed it. The estimate was 1.21 and 1.14 times the plain sum of the slowest fixed-size
worker's timings, and over 4 times in single iterations. So the fault was in the arithmetic, and not in the timings.

To restore the wait for the slowest core, [the estimate](baseline-with-neighbours.md) gives each fixed-size worker the momentary speed of one real
worker, its *stand-in*. That was the worker that ran its middle block, and speed is a worker's time over its blocks' learned weights.
The demo's first fixed-size worker has two hot blocks of 40 ms and two light ones of 0.5 ms, and the middle block is light. In a swell the light
blocks grow 60-fold, and the weights lag. Their worker then seemed several times slower than the others, and the hot blocks were multiplied by that.
After the swell the error is reversed, but it does not cancel: a factor of 3 adds more than a factor of a third takes away, and the slack is already spent.

**Wrong guesses.** Waits behind the agent and the coordinator are already taken out, and were under 3% of the blocks' time. Blocks on shared cores
were not slower in any steady way. The host does drift between the two runs, by up to 24%, which no estimate can follow.

The shrink to 1 worker at the start of a swell was blamed on `Shapes`. But before each of the four recorded shrinks in a swell, `fixed_share` had reached 1.2 to 1.6:
the slowest fixed-size worker seemed to have more than all of the work, so one worker seemed enough. With the estimate mended, none of ten runs
went down to 1 worker. Two still shrank in a swell and grew again within 3 s. `Shapes` was left as it is.

## Options

The first three columns are from 120 made-up jobs of 2 to 8 workers, with a hot spot that moves or with work that swings around one. They give the estimate
over the true fixed-size time. The last is from a recording of steady, even work on six real workers, replayed with fixed sizes of 3 and 2. It gives
the estimate over the plain sum, which is the restored wait, and should not fall. The rejected rows were scratch changes, and never in the product.

| design | at the end: least and most | most at any time | jobs ever over 1.05 | steady work |
| --- | --- | --- | --- | --- |
| the middle block's worker stands in | 0.96, 2.46 | 4.02 | 39 | 1.02, 1.05 |
| the stand-in is at the middle of the work | 0.69, 1.06 | 1.09 | 6 | 1.02, 1.05 |
| and factors beyond 2 are dropped | 0.96, 1.06 | 1.09 | 4 | |
| and factors beyond 1.5 are dropped | 0.97, 1.04 | 1.05 | 1 | 1.02, 1.03 |
| and factors beyond 2, and workers whose blocks disagree, are dropped | 0.96, 1.01 | 1.04 | 0 | 1.02, 1.04 |
| **and workers beyond 1.5 times the median one are left out** | **0.97, 1.03** | **1.04** | **0** | **1.02, 1.04** |

The chosen row is two lines of code, where the one above it needs another pass over the blocks. On the two recorded demos it gives 0.99 and 0.98.

- **Speeds from the probe** cannot be misled by work. But single probes differed by 20% between workers whose blocks differed by 10%, and steady work read 1.06 and 1.10.
  For the same reason the probes' spread was too wide to serve as the limit.
- **The middle of the raw weights** lost most of the restored wait (1.008 against 1.024), probably because it picks the worker whose weights noise has raised.
  The settled weights are equal where work is even, so such jobs keep the stand-ins that they had.

A job that sleeps, and a simulated one, times no probe and never takes this path.

## What remains

Both of these make the estimate too low, which costs money and never time. We left them, since a laxer rule would err the other way.

- **A machine is blamed for changing work.** With eight blocks on a machine, most of them under 1 ms, their median can shift as one. Machines were called up to
  5 times slower while the probe showed nothing, and under `fixed` no block moves to clear them. The demo's fixed-size runs put their own baseline at 0.48 to 0.96 of their time.
- **Running ahead is remembered.** One job came back to the fixed-size map at the peak of a swell, where its workers ran ahead of each other. It kept that
  discount, 19% of each iteration, under every later map.
