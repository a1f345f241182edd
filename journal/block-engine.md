# Running blocks on greenlets

## The problem

A worker holds about 8 blocks, whose calls must block as MPI's do, even from inside C. Generators and `async` cannot
suspend a C frame. Threads could, but would be timed while they wait for the GIL, and the timings drive every decision. So
each block has a greenlet. What remained was to make that cheap: MPI over TCP spends about 7 ms an iteration at 120 ranks.

All figures are CPU time without sockets, on a 32-core AMD EPYC virtual machine shared with other work.

## Choices

**A greenlet lives as long as its block stays.** Starting one that runs an empty function took 9.6 us; switching to a
waiting one and back took 0.46 us. The price is that a suspended greenlet in a cycle is never collected, so the engine ends
those of departed blocks itself, and keeps no state in their frames.

**Floats travel bare.** A reduction of a float or a `numpy.float64` never meets the codec. A flag, combined by "or" so that
layout cannot affect it, says which of the two comes back. On a quiet machine one worker's 50 reductions took 1.0 ms, or
2.5 us for each block and call. Reductions of an 8-float array, which do meet the codec, cost 2 to 6 times as much, by the run.

**`exchange` always yields,** even when its letters are already there, and the block with the fewest calls runs next.
Otherwise a block with only local neighbours starts its long computation while the others' edges are unsent, and every
neighbouring worker waits for it. This was reasoned, and is pinned by a test; it was not measured against the alternative.

## A surprise

The first benchmark played 120 workers in one process, and gave 3.2 ms for each worker's 50 reductions, three times the
figure for one worker alone; later runs gave 1.7 and 2.1 ms. The likely cause is 960 stacks falling out of the processor's
caches, which a machine with more workers than cores will also suffer. `benchmarks/engine.py` now reports both. The
collector's cost follows the machine's load in the same way: 180 us a reduction when quiet, and up to 390 us when busy.

## Errors in C callbacks

ctypes and cffi print an exception raised in a callback, and hand the C code a made-up value. A solver would go on to a wrong
answer or a deadlock. The first plan was a wrapper that stores the exception and returns a status for the kernel to check. It
protects only authors who know that they need it, so it was dropped before it was written.

Both libraries report through `sys.unraisablehook`, which runs on the block's own greenlet. While blocks run, the engine's
hook records the failure and switches away for good. The first version let the `GreenletExit` from closing the engine escape
the hook, and the C code resumed; a test with libc's `qsort` caught that. The abandoned stack is leaked, in a job that has
already failed. The hook knows a callback by the two libraries' wording, and a test for each would notice a change.
