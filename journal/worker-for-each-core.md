# A worker for each core

Once ranks are processes, something must be their parent and their tracer.

| option | verdict |
| --- | --- |
| The agent | No. Its heartbeat is the machine's life, and any error in it powers the machine off. |
| One worker for each job and machine | A resize within a machine would move nothing. But slots, claims, the model and the audit would all change at once. Capturing is also Python's work, under one lock: in the prototype, 64 small ranks under one tracer stood for 1.2-1.8 s. |
| **One worker for each core** | Chosen. The coordinator, the allocator and the fault tests keep their meaning, and captures run in parallel. A traced `write` took 28-38 us with the tracer on the rank's core, and 96-116 us on another. |

The worker holds the store's key, so it never loads the job's code. Its ranks are fresh programs, or forks of a fresh interpreter, and
get only their ports and a key for one placement. They die with their tracer, and the worker's supervisor removes their folders.

## What is measured

- **Processor time** is read from the ranks' own clocks. The older worker added its children's time, which would now count twice.
- **Memory.** A rank's size is all its private memory, as a move would send it: 24.7 MiB for an empty Python block. The policy's factor
  of 2.2 then covers the rank and its buffer, so the floor on a job's size and the allocator needed no new term. We had expected 10 MiB,
  which is what a forked rank does not share. A restored rank shares nothing. The model's guess at whether a job is bound by memory reads
  the same figure, and so takes a job of many small blocks for a larger one. That is not yet corrected.
- **The baseline.** Timing by processor time left out a rank's own sleeps and waits for files. A program that mostly slept was reported as
  2,481 times late. The worker now takes a rank's time less its waits in MPI, its queueing and all of the worker's own processor time.
  The critical path is at least the longest such sum. For four blocks that only sleep, the baseline is then 0.87 of the true one. It errs low, which makes a job seem later than it is.
- **Stalls.** The agent watches one position for each worker. The worker shows each of its busy blocks in turn, and none that waits
  in MPI. So the block for which the others wait is named, and a block is not blamed for the time that its siblings have the core.

## The local launcher

| option | verdict |
| --- | --- |
| A small loop of its own, as in the prototype | About 300 lines, and a second account of holds, endings and rollbacks. It would not have had the race between workers in [the seam](keeper-and-seam.md), and so would have hidden it. |
| The real state machines in one process | No sockets, but a second set of shells, one lock for all tracers, and no real kill. |
| **Real workers and a real coordinator** | Chosen. The agent's code starts them, and only the controller is replaced. An empty program takes 1.1-1.4 s in all. |

At first it rolled back whenever there was a new checkpoint, with a fixed chance. A program of 5 s then did not end in 40 s. The chance
now falls with each rollback. A cluster's rounds of one second, and its gaps between checkpoints, were also far too long for a check, so a
directive can ask for either.
