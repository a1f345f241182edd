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

A waiting rank polls for a while, and then sleeps: after 20 ms on a core of its own, and after 30 µs on a shared one. Under MPICH and in a Python job, a rank of
the same machine wakes it only with a message that its call can use. So `MPI_Waitall` wakes at the last of its messages.

A program may also wait by a loop of its own: of `MPI_Test`, `MPI_Iprobe` and the like, or of calls on its own window, with or without `sched_yield`.
On a shared core such a loop sleeps too, until a message comes, if it spends under 2 µs between its polls.

- A loop that works in pieces as small as that looks the same. So a rank sleeps for only a second in one loop, or longer once it has had longer waits. If the loop
  then ends with no message, the rank stays awake in loops for a thousand times as long as it has slept.
- A loop that reads *another* rank's window sleeps only while that rank is outside MPI.
