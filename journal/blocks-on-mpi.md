# A block as a process on MPI

Release 0.5.0 ran blocks as greenlets, and matched their messages in Python. A library that called MPI itself saw one rank. Once each block is a process, `Block`
can be a thin layer on mpi4py (`rank/`). It had to keep 0.5.0's bits, its rule that a send never waits for its receive, and its errors that name the block and iteration.

## Reductions

A prototype compared these with 0.5.0's binary tree. The times are for one float.

| | same bits at 8, 12 and 64 blocks | at 23 | us, 1 block a core | 8 a core |
| --- | --- | --- | --- | --- |
| `MPI_Allreduce` | yes | no | 4.0 | 211 |
| `Reduce` and `Bcast` | yes | for 200 floats, but not 5,000 | 5.5 | 238 |
| our own round on a tree of radix 8 | yes | yes | 15 | 207 |

So twelve blocks agree by luck, and the test uses 23. We use our own round, which also lets a parent check that its children made the same call. The prototype sent a
hash of the call, and its launcher asked both blocks for the words. The product sends the call's text, which removed that conversation.

## The vote goes through the worker

The prototype ended each step with a round that summed the votes and the unreceived messages. That is a barrier, of about 0.2 ms at 8 blocks a core, and it
takes from a job that talks only to its neighbours the iteration of slack that the coordinator allows. The coordinator counts votes anyway, so a step now ends with no round.

A message that nobody received then looks like one that has come early from the next iteration. There were three ways to tell them apart:

- Put the iteration in the tag. The job's own tags take 26 bits and the kind of call two more, which is all that we count on.
- Take early messages into a stash. A rank could then wait at its boundary for the body of a long message, while its sender computes.
- Let iterations take turns on three communicators. No rank is ever three iterations ahead, so anything left on this iteration's communicator is a mistake. We chose this.

`setup` and `result` do end with a round that sums the counts, so a message that the probes missed still fails the job.

## Timing

The wall clock runs while a worker's other ranks have the core, so a rank reports processor time, less the message library's waits and copies.
A real sleep therefore counts as no work, which is true: the sleeps of a worker's ranks overlap. A replay's sleep asks the worker for the core's turn instead.

We first read the usual processor clocks. In a restored rank the tracer stops each such read, for 30-100 us, so a job that had moved once was slow for good. The rank now uses
Linux's other ids for those clocks.

Milliseconds an iteration under `ebbtide.run`, on one core of a very busy host, in three runs. The digests were equal. The examples have their small default sizes, so this shows overhead.

| example | 1 greenlet | 1 process | 8 greenlets | 8 processes |
| --- | --- | --- | --- | --- |
| `heat` | 0.7-3.6 | 0.8-1.1 | 1.9-2.6 | 3.0-4.7 |
| `cg` | 1.9-2.4 | 1.9-2.3 | 6.6-7.7 | 13-26 |
| `relax` | 9.9-10.5 | 9.7-10.4 | 16-18 | 24-34 |

One block a core costs nothing more. Eight take 1.5 to 3 times as long, where the prototype was near 0.5.0 on longer iterations. [A later entry](small-messages.md) has its profile.

## The template

A prototype forked ranks after the job's import, and 10 of 12 habits went wrong, such as an unseeded generator or an open file. Forking after the libraries alone got two wrong.
So the template loads only NumPy and Ebbtide, and calls `gc.freeze`, which saved 5 MiB a rank. In the prototype 64 forked ranks reached their first step in 0.45-0.48 s with 7 MiB each, against
1.5-1.7 s and 21 MiB when executed. The template does not import mpi4py, so the job's own settings of mpi4py hold. MPI itself [starts before the job's code](mpi-lifetime-in-a-block.md).

## `once` and `shared`

Computing `once` in a helper process gave wrong answers in a prototype, for a C pointer, a view of an argument and a lossy pickle. So it is a plain call in the constructor. A plain
call in a step would empty the log of `once(open, "log", "w")` each time, and remembering by the arguments alone would return a stale value once a global had changed. So a rank remembers
a call only while fingerprints of the function, of what it can see, and of its value stay the same. `shared` is for large tables. With 8 blocks and 64 MiB, the prototype's images fell
from 526 to 15 MiB, and its start from 5.7-8.4 to 1.0-2.1 s.

At first a forked child made the call of `shared`, so that its effects set no block apart. That [dropped the effects, and hung on threads](bugs/shared-drops-its-calls-effects.md). Calling it in every block
is always right, but gives up the faster start. Refusing a call with effects would fail jobs that a plain call runs. So the first block makes a plain call, and the others skip theirs only if
it has changed nothing and used no code that could hide a change. Otherwise each makes the call in turn, and equal values still share one file.

At first a rank also remembered values that a fingerprint cannot see into. So `once(open, "input").read()` gave an empty text in the second step, with no warning. Such a call
is now repeated, as in 0.5.0, unless it has opened a descriptor for writing, or all that is unseen is a factorisation, a lock or a connection. Refusing it would have failed jobs that 0.5.0 ran.

## The greenlet runtime's whole jobs

A forerunner of [the corpus](corpus.md) moved and rolled back 79 jobs, and compared each with a plain run. We ran them all, in five parts. The rest of the corpus is not counted here.

| jobs | right | differs |
| --- | --- | --- |
| Habits of ported solvers | 31 | 1 |
| Jobs with variables, including nine that 0.5.0 refuses to move | 42 | 0 |
| The examples, and a job that makes every call | 5 | 0 |

The one is `EmitByClock`, which emits once a second, so the command still fails on it. The runtime is not at fault. After 17 moves and 6 rollbacks its states and result were right,
and slowing it with no move took its outputs from 1 to 4. The judge calls a job not repeatable only if two plain runs differ, and those are equally quick.

Earlier runs, which were cut short, had shown three failures without their names. The other two did not come back, and their cause is not known. A guess is the tests' limit of 300 s:
on four cores a ported solver took 101-147 s with six at once, against 24-52 s with two.

## What went wrong

- Deadlocks were at first never named. One gap of 10 us between polls ended a wait in the message library, so a blocked rank began about 300 waits a second. mpi4py's `recv` probes, and did not count as a wait at all. Both were mended there.
- A `jumped()` generator gave a new digest in each run. The hook that leaves out its unused seed had been installed by the greenlet runtime. Running that runtime's tests on processes found it.

## A library that uses MPI

A job of four blocks kept a solver of conda-forge's PETSc 3.25 on `self`, and solved with it in each of 20 steps. `ebbtide.run` gave the bits of `MPIR_CVAR_NOLOCAL=1 mpiexec`,
and `check` found the same bits with moves. That was one run, and it is not in the test suite.
