# A worker that computes must not sleep in its waits

## The problem

With shared memory in place, real solvers with one block a worker still took 1.2 to 1.8 times MPI's time on rented
8-core virtual machines. The surprise was where: the baseline estimate was up to 65% above MPI's time as well. So the
job's own NumPy code ran slower in a worker than in an MPI rank, with the same arrays and the same `malloc` settings.

A probe inside one worker's step showed no page faults, and as many huge pages as under MPI. It did show that the first
iteration often ran at MPI's speed and later ones did not, and that a worker slept 5 to 20 times an iteration where an
MPI rank never did. The worker then polled for 10 ms, and only after four waits in an iteration.

Our reading, which cannot be checked from inside a guest: a core that sleeps is halted, the hypervisor wakes it near the
core that sent the interrupt, and soon several workers share a physical core or a memory link. A core that never halts
stays where the hypervisor's balancer put it.

## Options

Each solver ran on five machines, twice on each, in a mirrored order. The figures are medians of those ten ratios of the
mean iteration to MPI's on the same machine, in runs of about 12 s. Single ratios strayed by 30% and more.

| solver | sleep after 10 ms | earn polling by computing (chosen) | never sleep | chosen, and pinned to cores |
| --- | --- | --- | --- | --- |
| transpose | 1.16 | 1.01 | 0.99 | 1.01 |
| spectral | 1.10 | 1.09 | 1.02 | 1.07 |
| krylov | 1.30 | 1.14 | 1.09 | 1.17 |
| stencil | 1.20 | 1.04 | 1.04 | 1.06 |
| boltzmann | 1.21 | 1.09 | 0.94 | 0.95 |

The first column is the rule of commit e071928. The last two were patches of a line or two, made from inside the job.

- **Never sleeping** is fastest, by about as much as the noise. But a replay puts hundreds of sleeping workers on a few
  cores, and a job that waits for a dead peer would burn its machine.
- **Earning it** gives each second of computing four seconds of polling, and sets time off the core against that. So a
  job whose steps sleep, or a worker on an overloaded host, earns none. The old rule also stopped polling for up to 0.5 s
  after any one interruption of 0.5 ms, which the coordinator or the agent causes several times a second on a full
  machine. It now takes 10 ms of interruptions in a short time.
- **Pinning** gained nothing that stood out of the noise. It would also confine a step's own thread pools, and it needs
  someone to deal out a machine's cores.
- **A spinner of idle priority on each core,** to keep cores from halting while workers sleep, made the job's own code
  fast again, which supports the reading above. But a worker that yields then loses a whole time slice to it: iterations
  took 1.3 to 7 times MPI's.

## Wrong guesses

Huge pages, the heap after a fork, and the checkpoint's threads were the first suspects. One probe ruled out the first two.
Pinning was the next, and by itself it changed nothing.

## As built for 0.6.0: waiting

A waiting rank polls for a while, and then sleeps: after 0.5 s on a CPU that nobody else wants, after 20 ms on any other core of its own, and after 30 µs on a shared one. Under MPICH and in a Python job, a rank of
the same machine wakes it only with a message that its call can use. So `MPI_Waitall` wakes at the last of its messages.

A program may also wait by a loop of its own: of `MPI_Test`, `MPI_Iprobe` and the like, or of calls on its own window, with or without `sched_yield`.
On a shared core such a loop sleeps too, until a message comes, if it spends under 2 µs between its polls.

- A loop that works in pieces as small as that looks the same. So a rank sleeps for only a second in one loop, or longer once it has had longer waits. If the loop
  then ends with no message, the rank stays awake in loops for a thousand times as long as it has slept.
- A loop that reads *another* rank's window sleeps only while that rank is outside MPI.

## The same fault, a second time

When ranks became processes, the rule above was replaced by a flat 20 ms. That seemed ample, and no test or benchmark on one host could tell. On rented VMs the fleet's `seismic` was then [late at 1.25](bill-on-separate-machines.md#the-whole-fleet),
and we put its slower computing down to the machines' drift. **That was wrong.** On one VM it computed for 2.44 s an iteration through six minutes, where `mpiexec` took 1.46 s just before and 1.47 just after.
Under `mpiexec` too, its ranks wait for a fifth to a third of their time, since a VM's cores are unequal. So waits of 20 ms are common there.

We had forgotten this entry, and searched again, on four VMs of 8 cores (AMD EPYC, family 25). Figures are seconds of computing an iteration.

| suspect | trial | result |
| --- | --- | --- |
| Page faults from tracking writes | The kernel's count | None in 10 s |
| Fixed addresses; huge pages | `mpiexec` with each, both, and neither | Medians of 1.4 to 1.6 for all |
| Arrays at the same offset in a page | Seven layouts, taking turns within one process | All 2.0 to 2.5 in a Python job, 1.5 to 2.3 by `ebbtide run`, and 1.1 to 1.9 under `mpiexec` |
| Defences against speculation, for a filtered process | The kernel's report | The guest has none on |
| Which resource is slow | Seven small loops | The interpreter and `sin` were as quick as ever. A sum that fits the last cache took 7 to 10 ms under `mpiexec`, and **either 7 to 10 or 14 to 22** under Ebbtide. |

So in some runs the ranks had less of the last cache, which fits the old reading: the hypervisor wakes halted cores near each other.

| option | an iteration's time, over `mpiexec`'s on the same VM | verdict |
| --- | --- | --- |
| Sleep after 20 ms | 1.19: four runs, from 0.99 to 1.49 | |
| A spinner of idle priority on each core | Its computing was 1.2 times slower still | It had failed before, too. |
| **Poll for long** (tried with 2 s) | **1.07:** eight runs, from 0.88 to 1.22 | Chosen, with 0.5 s, after which a rank counts as blocked anyway. |

The runs are short and the ranges overlap, so [the whole fleet](bill-on-separate-machines.md#the-fleet-again) is the better evidence.

A long spin wastes a CPU that others want, as on a developer's machine. So a worker looks every 3 s, and allows it only if its one rank was kept waiting for under a quarter of that time.
Cores still halt in a hold for a save, and in a serial phase of over half a second. Ranks that share cores must sleep, so a job that lives in the last cache should not share them on such VMs.
