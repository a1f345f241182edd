# Telling a rank's waits from its work

Loops of tests now sleep on shared cores: see [waiting on shared cores](waiting-on-shared-cores.md).

## The problem

MPI never tells libfabric that it waits. It only polls. Yet a rank must sleep in a wait, its worker must see a deadlock, and the model needs the work without
the waits. So a run of empty polls with no work between them is a wait, and MPI's test calls are wrapped so that they never sleep.

Two first guesses were wrong, and both showed as a deadlock that was never named.

- We took a gap of 10 µs of *processor* time for proof of work. But interrupts are charged to the thread, and a blocked rank began 300 new waits a second. Now
  short turns earn a credit, which excuses a lone gap of under 1 ms.
- A peek that finds nothing must still give a completion, and that counted as news. So `MPI_Probe`, and with it mpi4py's `recv`, never slept, and 40% of its wait counted as work.

## What the clocks cost

An allreduce on four cores of a busy virtual machine, in µs. Medians of five alternating runs, in two series.

| | 32 ranks | 32 ranks, second series | 4 ranks |
| --- | --- | --- | --- |
| read the processor time at every call | 313 | | 8.5 |
| read it after any lap of over 2 µs | 183 | 160 | 3.0 |
| **read it once in 100 µs** | | 142 | |
| no clock at all | 138 | 131 | 2.6 |
| as chosen, but with MPICH's own yield after each poll | | 287 | |

We had guessed 0.15 µs for that system call. These figures put it above 0.5. Between readings, a short lap is assumed to have held the core, and a yield to have cost 2 µs.

## The critical-path clock

The model wants the time under an ideal MPI *on the same workers*, so a worker's ranks share one clock in the segment. Work is booked when it ends, but the kernel interleaves
ranks. Suppose that one rank computes from 0 to 1 s, and meanwhile another takes a message that is due at 0.9 s. Adding in that order gives 1.9 s. So the clock remembers the time that it
has skipped, and work that was under way fills that first.

The clock counts processor time, so it leaves out a program's sleeps and disk waits, and errs low. A Python job can add them. It has been tested on scripted work, and not yet compared with
real solvers under `mpiexec`. A prototype of the same method was within 2.4% on our own jobs and 5.8% on public ones, on average.
