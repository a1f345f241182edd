# The replayed job: keeping to stated costs

## Problem

A job is late at 1.10 times a time that has no overhead at all. Whatever the replayed job wastes through its own design
is charged to the system, and whatever it hides is a gift. It also has to be cheap: 16 workers share a core, and every
answer is worked out a second time. All timings here use sleep for compute.

## Where in a step to sleep, and whether to carry

Three versions are kept in `benchmarks/replayed_job.py`. They ran side by side as `relaxation` jobs with 20 blocks a
worker and iterations of 0.5 s. Each figure is one run, on a shared 32-core machine. Time over stated time:

| version | 8 workers, load average about 40 | 16 workers, load average up to 170 | CPU a block and iteration |
| --- | --- | --- | --- |
| sleep first, carry oversleep (chosen) | 1.018 | 1.074 | 555 µs |
| sleep after the exchanges, carry | 1.020 | 1.152 | 498 µs |
| sleep first, no carry | 1.027 | 1.127 | 551 µs |

Sleeping last was expected to lose about one block's time in twenty, because a worker that has begun a long sleep holds
up its neighbours' second exchange. On the calmer run that barely showed; under load it did. Sleeping first sends
letters in smaller batches, and I suspected it of the high CPU use, but the difference is only a tenth.

Only time inside the job's own code is carried. Carrying everything since the last sleep would have hidden the runtime's
overhead, which is what a replay is there to show. The carry is capped at 0.25 s: without that, a job frozen for 30 s
would afterwards run faster than its costs allow, until the freeze had vanished from the report.

## The serial part needs a broadcast

The plan was for block 0 to sleep after the reduction, and for the iteration's boundary to hold the others. But epochs
are named one iteration ahead, so the boundary is no barrier: the other workers would have begun their next sleep, and
the serial part would have overlapped with it. So block 0 broadcasts when it is done, as a real coarse solve would.

## Cheap, yet sensitive to every bit

An exchange touches 2 of a block's 64 rows, so an 11 MB block costs hashing and adding a few times 175 kB. A running hash
takes in every message whole, and the final state is hashed whole, so untouched rows count too. A test flips one bit in
each message of a small job in turn, and gets as many different answers.

The reference is the same class under `ebbtide.run`. For a block's iteration it took 89, 86 and 32 µs (stencil,
relaxation, sweep; 800-960 blocks), and 54, 77 and 26 µs with the garbage collector off, as it now is. Scaled up to
`fleet`, that is 139 core-minutes. A vectorised reference would be far quicker, but it would be a second implementation
of the job and of the reduction's order, so the answers are cached instead.
