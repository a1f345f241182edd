# A worker's CPU for each block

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
