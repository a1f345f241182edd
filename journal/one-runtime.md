# Deleting the greenlet worker

Ranks as processes were built beside the greenlet runtime, behind an option. Keeping both would have kept the silent wrong answers of the
old one, and every change to the coordinator had to be right for two. So the old one went whole, with no fallback.

| package | lines before | just after | what went |
| --- | --- | --- | --- |
| `runtime` | 12,539 | 5,202 | The greenlet worker with its file modules, warm-up, routes of collectives, and lists of each worker's files. |
| `transport` | 2,183 | 1,874 | Rings, the reduction table, reading another process's memory, and reading links outside the event loop. |
| `protocol` | 1,523 | 1,366 | Messages for data and warm-up, and carried files. |
| `launcher/cores` | 736 | 670 | Stopping a worker with `SIGSTOP`. Workers freeze their own ranks. |
| `agent` | 1,966 | 1,988 | Building the job in a worker. It gained a queue for live output. |

The coordinator shrank little, since holds, waves and succession are the same for any kind of rank. Its 761-line core became four modules:
the events and rounds (379), the shared state (86), boundaries (181) and failures (181). Passing each part its collaborators one by one
would have taken up to ten arguments, so they share one `Attempt`.

## What the old tests found on the new runtime

The new worker had passed its own tests. The greenlet worker's tests were then run on it with their limits unchanged, and its code was read
for duties that nobody had taken over.

| fault | how it showed | fix |
| --- | --- | --- |
| Every stall with a silent worker took 10 s longer to end. | Three tests missed their deadlines. | Before it blames the job, the coordinator asks the workers about files, and it waited afresh for the one that was stuck. It now counts from the first question that a worker has left unanswered. |
| A rank seemed to compute without a core. | The audit, once in 732 rounds. | Probably ranks ran between the end of a turn and the reading of their clocks. That time now counts as borrowed. |
| A wait for a stored input counted towards the coordinator's stall clock. | Reading. The report came only from the thread that ran blocks. | The worker reports any rank's wait twice a second. |
| A long message on a slow link could count as undelivered after 30 s. | Reading. Nothing filled in the count of bytes. | It comes from the message library's counters. |
| Two machines that could not reach each other were used together again. | Reading. Only links between workers named them, and those now carry nothing. | A rank that cannot make a link names its peer. This is tested only with model ranks. |
| A simulated cut did not stop a program. | Ranks open their own sockets. | See below. |
| Machines booted each minute for a job that could not move. | A known issue. | See below. |

Shared cores cost more in a sped-up cluster, since each checkpoint now holds the ranks. With a checkpoint each second, a job with a claim of one
core beside a greedy neighbour got 0.80 to 0.84 of it on a quiet host, and 0.60 to 0.84 on a busy one. That test now saves every ten real seconds.

**Cutting ranks' links.** A relay in Python would slow every simulated job, and so falsify the benchmarks. A socket filter needs `pidfd_getfd`,
which containers may forbid. A flag in the message library would put a test's hook on the path of every message. So while a machine's cable is cut, its workers stop
the ranks of any job that spans machines. Other machines see the same silence. It takes up to half a second to act, a drain that has begun still ends, and
the stopped ranks write no files, as real cut-off ones could.

**A job that cannot move.** A longer pause after every declined resize would also delay the escape from a preempted machine. So only a refusal by the
ranks counts. The job then asks for what it has, for as long as its checkpoints are refused too, since each of those tests the ranks for free. If it can be saved but not moved, it tries
again after a minute, and then at doubling intervals up to an hour. The first try may still boot machines in vain.

## The simulation

It now runs only model ranks, and computes the right answer with a plain loop, which a test holds against real ranks. It has 307 aims, of which 30 are new:
a half-drained worker, the two rounds of a hold, packing a rank, and a rank that is just back. A seed costs 0.3 to 0.4 s.
Of 9,000 fresh seeds, 3,000 in each mode, none failed.

**One seed had outlasted the judge's 600 s.** The first guess was that refused checkpoints starved the job. In fact its owner had pinned four ranks to one
worker, a fault had slowed that machine to 0.15, and damage had sent it back to the start. Its 200 steps needed 533 s of computing, and took 542 s. So the system
lost under 2%, and the test was wrong: it counted patience from the healing of the last fault, and that fault never heals. The judge now adds exactly the computing time that the slowdown
has added on the worst-hit worker, and nothing else.

## Mutants

Thirty-six mutants went with the code that they edited, and 13 were added for holds, moves and restores. Of the first 104 that were run, six survived,
and each showed a weak test.

| mutant | why it survived |
| --- | --- |
| `switch-unready` | Opening the placement is a second guard. The test now demands that no rank is held for a worker that is not ready. |
| `supervisor-spares` | Traced ranks die with their tracer. A new test starts processes that nothing traces. |
| `switch-dropped`, `wait-is-stall` | The test or the edit no longer reached the rule. |
| `core-overuse-forgotten` | The test ended before the successor's first `Go` had arrived. |
| `stranded-kept` | A slower rule released the machines just within the test's time. |

## What only the whole suite found

Two tests failed once each in whole runs, and passed every time alone. Both were faults of the system, and each now has a test that always shows it.

- **A write below a rank's stack pointer failed with EIO.** We had taken it that `/proc/PID/mem` grows a stack as the rank itself would. It goes by
  the *writer's* limit, so a rank that had raised its own, and was interrupted within 144 bytes of its stack's end, crashed its worker.
- **A block with an event loop in a daemon thread crashed at its exit.** `MPI_Finalize` runs after the interpreter has ended, and waits for all ranks. That
  stretched a window of microseconds, in which CPython 3.11 crashes on a call from a thread, to seconds. Ending MPI before Python would break libraries
  that use it in exit handlers. So a thread that faults at that stage is parked, as if the process had gone.

The examples briefly had 32 blocks by default, to follow the manual's advice. That changed their digests and refused over 32 workers, so they have 128 again.
