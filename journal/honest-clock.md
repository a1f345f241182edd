# A baseline without our own overhead

## The problem

The promise is 1.10 times what `mpiexec` would have taken. The old estimate of that time added up the blocks' timings, and
then credited most of any overhead above a fifth of an iteration, on the theory that it was communication that MPI would
pay too. It was mostly ours. A spectral solver took 1.49 times MPI's time and reported slack to spare. The job's time also
began at its first iteration and ended at its last, and a new worker's lazy compilation was timed as work, so it earned slack.

## Options for the cost of messages

Only the last was built. The first three fail on cases that can be stated without a run.

1. **Credit the measured overhead,** as before. It cannot tell our cost from MPI's.
2. **Count messages and bytes, and price them.** A solver also waits for its neighbours' computing: in a wavefront most
   workers wait most of the time, under any MPI. No price list sees that, so such a job would be called late for ever.
3. **Subtract the time that workers spend in our code from the wall time.** That counts every wait as the solver's own,
   among them waits for the coordinator, for a core, and for another worker's overhead.
4. **A logical clock on each worker** (`job/ideal.py`). It advances by the job's own code, one copy of each large message and
   a small price for each call. Every message carries the sender's reading. The latest reading is then the critical path
   with none of our overhead. It costs a float in each message. It also replaced a special case, which scaled the estimate
   down for jobs whose workers run ahead of each other.

The clock describes the map that the job has. So it is used as it is under the fixed-size run's map, and under any other the
last difference between it and the blocks' timings is carried over, scaled down if the work has fallen.

## What became of the credit

Dropping it outright would bring back an old fault: a job with heavy overhead grows to chase it, and can double its bill
([making-up-for-communication.md](making-up-for-communication.md)). So the same rule now only *excuses* overhead. An excused
job does not grow for it, cannot shrink on it, and is reported as late. The simulated bills did not move: `desk` 303, `fleet`
9,499, `thrash` 11,192 and `stampede` 24,661, each with nothing broken. The simulator charges no start-up, so that says nothing
about the second or so that a live job now loses at its start.

## A new worker's first iteration

It earns no more than the iteration before it did, and the excess is added to the resize's pause. A job whose every process
sleeps 6 s in its first step, grown from 2 to 4 workers, had an estimate of 38.2 s against a true 38.0 s.

## What is wrong with it

The figures are in [the measurements](measurements.md#real-solvers-beside-mpiexec). The target of 3% is missed.

- **It takes the job's own code as it is.** In eight small blocks the Krylov solver's NumPy calls cost half as much again, and
  lattice Boltzmann's cost far less. The estimate follows, and the MPI program with one large block does not. Nothing in a
  run with small blocks can show what large ones would have taken.
- **Whatever slows the job's own code is believed.** That hid a real fault of ours for an hour: sleeping in waits made the
  job's code 10 to 30% slower on virtual machines, and the estimate rose with it
  ([polling-and-sleeping.md](polling-and-sleeping.md)). Only the run of `mpiexec` beside it showed that.
- **It is an ideal MPI.** The real one takes 0.3 to 0.5 s to start and stop, and over TCP it is well short of the wire. So the
  estimate is low for short jobs and across hosts, which errs towards calling a job late.
- **It assumes 10 Gbit/s between machines.** On a faster network it can be too high, up to the wall time.

A first version blamed "rollbacks" for a second that a job without any had lost, because that cause took whatever the others
left unexplained. The remainder now goes to starting and finishing, unless the job has restarted.
