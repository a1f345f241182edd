# The turn of a sleep

A replayed job sleeps where a real one computes. Blocks that were greenlets slept one after another. Processes sleep at the same time, so
a job would be as fast on one worker as on many. The policy would shrink it, and every saving that we report would be false.

| option | verdict |
| --- | --- |
| Compute for real | A fleet of 400 jobs would need its thousands of cores. |
| A lock among a worker's ranks | It orders them, but other jobs on the same core do not see it. It would also have to survive a move. |
| Each rank joins the machine's table of cores | The table would be in every image, with a row for each rank. |
| **The rank asks its worker** | Chosen. The worker queues the sleeps, and lets time pass for the first only while it holds a core. It costs one message each way. |

Seconds for an iteration of four blocks of 0.2 s each, as median and range of eight:

| | 4 workers | 2 | 1 |
| --- | --- | --- | --- |
| timed by the worker | 0.204 (0.202-0.212) | 0.404 (0.403-0.410) | 0.806 (0.804-0.811) |
| a plain `time.sleep` | | | 0.204 (0.203-0.206) |

The event loop's timers count milliseconds, so an oversleep is taken off the next sleep, up to 0.25 s. A rank is charged what it really
held, so the audit's check that work lies on a core stays exact. The worker also applies a simulated machine's slowness. A rank had
mapped that from a file of the machine, which would have gone with it to the next.

## Ranks that really compute

These [now float](cores-through-the-kernel.md). This section gives the design that they had first.

The kernel schedules them, and the worker cannot see a wait begin or end.

| option | verdict |
| --- | --- |
| Let sharing ranks float | In a prototype with one rank a worker, the worst job's stretch was 1.08, against 1.30 when ranks were pinned by demand. But a worker with eight ranks could take eight cores, and no claim would hold. |
| Real-time priorities | 1.03 in that prototype, and the likely next step. It needs a right that an ordinary user lacks. |
| A token in the message library | 1.04, for 110 lines of C and a signal. |
| Stop the worker and its children with `SIGSTOP`, as before | The worker is the tracer and serves drains, and programs would see `SIGCONT`. |
| **The worker looks, and pauses its own ranks** | Chosen, since it keeps claims, priorities and the audit as they are. |

A worker's ranks are pinned to the core whose turn it has. While cores are in demand, it reads their idle flags every 2 to 25 ms. It gives
the core up when all sleep, and freezes them while it waits for one. A rank that wakes between two looks runs without a turn. That
time is measured, and is charged to the job. The audit's `on-a-core` leaves it out, and so is weaker for such jobs.

The stretch under this scheme has not been measured against the prototype's figures. It is tested only to be right, free of deadlock,
and able to take a core from a step that never ends.

## A waiter wakes the holder

A test expected a relaxed job to wait over 1 s for cores, and it waited 0.98 s. We first blamed the busy host. But its history showed an urgent neighbour
that lost 25 ms at every barrier: it lent its core, and the borrower kept that until its next look. Shorter gaps between looks would cost every worker
processor time. So the table now wakes the worst holder that a waiter outranks.

These are the cores that an urgent job got, of a claim of 1.8, beside a job with steps of 0.2 s. Each figure is one second on a quiet machine of two cores.

| the urgent job's iteration | before | after |
| --- | --- | --- |
| 40 ms of sleeps | 0.32, 1.20, 1.20 | 1.60, 1.60, 1.68 |
| 40 ms of computing | 0.30, 1.47, 1.30 | 1.46, 1.44, 1.42 |
| 4 ms of computing | 0.24, 0.26, 0.30 | 0.50, 0.43, 0.43 |

A claim is still not met in full. The policy keeps jobs that wait this often on whole cores.

## A wait for a core is no stall

With that change, the same test's job was killed for a stall of 1 s in its import, after about half a second on a core. The agent looked once a second, and
counted the whole second unless the worker was paused at that moment. That is right on average, but not for a short `stall_s`. The worker now shows
the agent a clock that stops while its ranks are paused.
