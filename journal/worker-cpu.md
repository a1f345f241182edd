# A worker's CPU for each block

Saves now keep to 0.2% of a core in real time: see [what workers cost](what-workers-cost.md).

## Problem

A replayed block cost about 0.5 ms of CPU an iteration, many times what the same code takes in a loop. With 16 workers
of 23 blocks on one core, that is a third of the core.

`perf` put 71% of it in the interpreter and only 13% in the kernel, with no hot spot. `strace` showed the shape: each
block outlasts the engine's 1 ms slice, so after every block the worker sent a letter, polled, and read two. All that
code ran with the caches cold from the block before. The cost follows the amount of different code that runs after each
stretch, not the number of operations.

## Measured

16 replayed `relaxation` workers of 23 blocks, with their coordinator, pinned to one core of a busy host. Compute is
sleep. Each figure is one run.

| change | a worker's CPU an iteration, ms | overhead of an iteration, ms |
| --- | --- | --- |
| before | 11.4 (under `perf`), 9.8 | 30, 27 |
| look at the sockets every 100 ms while blocks can run | 6.0, 4.9, 6.0 | 21, 15, 18 |
| every 1 s | 5.9 | 22 |
| 100 ms, and bytes and floats encoded directly | 5.5, 5.3, 4.9 | 17, 18, 16 |

One second gains nothing more, and would slow every handshake and `Prepare`. What is left is spread thinly over the
sleeps, the greenlet switches and the job's own code.

## Why waiting is safe, and where it is not

A worker that has blocks to run needs nothing from the network. Letters still leave before any block goes on to its next
call, as in a program with one rank a worker. The slice stays at 1 ms in three cases:

- While a block or an acknowledgement is on its way.
- After a one-way exchange, which may feed a pipeline. This was reasoned, not measured.
- After a letter of over 16 KiB. At first these waited too, and `heavy.json`'s 175 KB letters then all travelled at the
  end of the phase: its overhead rose from about 21 ms to about 29 ms.

## A second look, for machines of one core

32 or 64 replayed workers of 20 blocks, pinned 16 to a core of a busy host, with sleep for compute. Timers round each
part of one worker gave this for an iteration, in ms: 2.5 in the first phase, which is 20 cold wake-ups from the job's
own sleeps; 0.6 reading and 0.6 sending; 0.2 resuming the blocks after two collectives; 0.2 for the rest.

| change | result | kept |
| --- | --- | --- |
| Look at the sockets every second | A worker's CPU 3.7 -> 3.0 ms, overhead 7.6 -> 7.1 ms (one run) | No: it slows every handshake |
| Do not probe a round that began since the last tick | One message a second less for each worker, where iterations take 0.5 s or less. Not timed | Yes |
| Run workers under `SCHED_BATCH` (0c0b679) | Median overhead 15.6 -> 11.1 ms for `relaxation` on 64 workers, and 5.5 -> 5.2 for `sweep` on 32, switching every 3 s within one run | **No** |

**`SCHED_BATCH` was a trap.** A woken batch process never interrupts the one that woke it, so a relay gets all its answers
out. But nor does it interrupt anybody else. With one busy process on each core, 5 workers with 50 reductions an
iteration lost 430 ms an iteration, against 37 ms under the ordinary class. Busy processes of the *idle* class did it too:
554 ms. That was found by accident, and the first suspect was the polling, which was innocent (430 ms without it).
Test a change of scheduling beside a busy neighbour.

## With ranks as processes

On twelve real machines that ran `benchmarks.fleet`, each worker process took 2.3 to 2.7% of a core, which is up to 6% of the bill.
The figures below are for `pendulums` on two floating workers of nine ranks, on three cores of a very busy host. They are ranges
over 5 s windows of one run each, between checkpoints, from the threads' `schedstat`. All but the first row include timers round each callback.

| change | main thread, % of a core | its switches a second |
| --- | --- | --- |
| before | 1.85-2.0 | 23-26 |
| read a line of `/proc` with three system calls, not eight or nine | 1.5-1.9 | 23-26 |
| and let the gap between samples grow to 0.4 s | 0.8-0.95 | 14-19 |

Before, `strace` counted 1,400 calls a second, and nine in ten served reads of `/proc`. Nine cold reads take 314 µs through `Path`, 142 µs through
`os.open`, and 79 µs on descriptors that are kept open. The last would gain another 0.04%, for two descriptors a process, and was not built.

**Samples** of the ranks' sleeps came ten times a second, at 0.75 ms each, and a solver never sleeps. The gap is now a hundredth of the time
since a rank was last found asleep or arrived, between 0.1 and 1 s (the figures here were taken with a limit of 0.4 s). A find counts for 0.1 s whatever the gap, so the baseline can only lose, and by under 1%.
Counting the whole gap would be fair on average, but the clock follows the luckiest rank. A rank that had just ended its step could pass
for one that sleeps, so the worker now reads its reply first.

The probe is timed at each sample, so a reading rests on a quarter as many, though still on four or more. Its two times were 132 and 42 µs after a gap of
0.1 s, and 129 and 32 µs after 0.5 s (medians of 20).

| what is left | a second | ms each | % of a core |
| --- | --- | --- | --- |
| looks at floating ranks | 4 | 0.67 | 0.27 |
| samples, with the probe's 0.19 ms | 2.5 | 0.73 | 0.18 |
| rounds: orders, replies and usage | 0.6 | 3.3 | 0.2 |
| telling the agent where the ranks are | 2 | 0.34 | 0.07 |
| the event loop, and the rest | | | 0.1 |

The floor at these rates is about 0.25%: 16 wake-ups at 0.06 ms, 60 reads at 0.01 ms, the probes, and the orders. The rest is Python with cold caches.
The rates of the looks and of the positions were left alone, since the enforcement of claims and the naming of stalls rest on them.

**The tracers run only for checkpoints.** Between two they took 0.01%. A hold of nine ranks cost 0.6 s of processor time at first, and 0.2 to 0.3 s later.
The coordinator spaces checkpoints by that cost, to 0.8% of a core, so they are now about half of what a worker takes.

Tracers that capture at once hand the interpreter's lock on at every system call. Taking the ranks in turn cut a checkpoint's switches from 4,300 to 550. It was **not kept**:
each capture waits several times for its rank to get a core, those waits then add up, and the whole job stands still. One run went through all three ways:

| captures at once | processor time, ms | wall time of the slower worker, ms |
| --- | --- | --- |
| all nine (one hold) | 107, 147 | 177 |
| three (three holds) | 107-171 | 124-228 |
| one (two holds) | 70-118 | 222, 286 |
