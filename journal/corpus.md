# A corpus of awkward jobs

## The problem

Up to 0.5.0 a worker imitated a process for each block. About 1,100 tests held that imitation to account, and many wrote a whole job with one awkward habit: a disguised C pointer,
an OpenMP `threadprivate`, a memoised factorisation. The imitation was to be deleted once real processes passed those jobs. A pytest plug-in borrowed them from the old tests, but each took
10 to 30 s of processor time, so only about 134 were ever run. None was suspended, and one ended before it had moved.

## Options

| question | option | outcome |
| --- | --- | --- |
| How to keep the jobs | Record the files that each test writes | Not tried. It would be 700 folders of near copies. |
| | Keep each test's first half, which writes the job | Chosen. `tests/corpus/habits` has 708 jobs of 30 kinds. |
| What disturbs them | The conductor of `ebbtide check`, at random times | It cannot suspend. Steps had to be slowed, and the run repeated more slowly, until a move and a rollback had both come. |
| | A real cluster, with the job waiting at gates | Chosen. A sixth of the steps lies before each of a checkpoint, a killed worker, a shrink, a suspension and a growth. A job that does not get one of these fails. |
| How to share the cost | Many habits in one process | Not tried. Most call their module `k`, and many change the process. |
| | Many jobs in one, each with ranks of its own and a group from `Split` | Chosen. Sixteen at a time take about 4.7 s of processor time each, with their compilation and their plain run. |

The cost that remains is about 1.2 s a rank. A profile showed no hot spot: 63% was the kernel, with page faults at 15% and copies between processes at 8%, and 25% was Python.

Each job is compared with untraced processes: its result, states, emitted values, what each rank printed, and the files inside and outside its directory. `tests/corpus/traits.py` lists all that is excused,
such as a progress bar. The earlier judge excused whatever differed between two plain runs. That hid nothing that we know of, but it took a job that emits by the clock for a wrong one, since two plain runs are equally quick.
That job now returns what it has emitted, and the published output must equal that.

## Results

The runs were made in parts, on five cores, while the code changed. A job that failed was run again only after a fix that is listed below.

| site | jobs | outcome |
| --- | --- | --- |
| Root | 708 | All right |
| An ordinary user with no namespaces | 708 | All right, kept pools included. None was refused. |
| No shared file system | 187: those with files or pools, and the whole solvers | 147 right. The other 40 named a file that ranks share, or one elsewhere that a rollback could not undo. Those that read it stopped; two that only append ended with doubled lines, and [now fail by name](writes-elsewhere.md). |
| An ordinary user with namespaces | one or more of each kind | All right |
| A host with a month less uptime, after the suspension | one or more of each kind | All right |
| `ebbtide.run`, undisturbed | 539 | All right |

Eight jobs that pass data through files or a memory map gave `mpiexec`'s answer. So did a PETSc 3.25 solver on three blocks, with GAMG and with block Jacobi, bit for bit. It is not in the repository, for PETSc's size.

A separate run took 32 ported solvers through a shrink and through a kill, 16 at a time, and 63 of the 64 were right. The other had not ended after 60 s. Each of its ranks saves, renames and removes a file outside its directory in every step.
Run apart, it ended, at about 45 ms an iteration against 15 without the files. So the undo journal's cost is the likely cause.

### Once a job may change only what it owns

`tests/corpus/traits.py` now lists the flags that a job needs. Such a job runs twice. With its flags it is disturbed like any other, and the user's files outside must stay as they were.
Without them it must stop and name a flag, with those files unchanged, and then be right once it is resumed as its error advises. A job that is listed but needs no flag fails too, so the lists cannot grow idly.

| site | jobs | right when disturbed | stopped by name with no flag | differed |
| --- | --- | --- | --- | --- |
| Root | 708 | 708 | 59: 53 need `--own`, and 9 `--folders one` | 0 |
| No shared file system | 72, most with files | 65. The other 7 share files between blocks, and cannot run there. | 29 | 0 |
| An ordinary user with no namespaces | 13 | 13 | 1 | 0 |
| `ebbtide.run`, undisturbed | 54 | 54 | | 0 |

The runs were made in parts, on three busy cores. The first lists were wrong for 14 jobs: 11 stopped for a flag that they lacked, and 3 had one that they did not need. Only the lists were changed, and the 11 were then right.

## What it found

- `ebbtide.run` could not construct a job that held an array or a pointer of ctypes, or used `wrapt`: 26 jobs. Their classes seemed to be the user's own.
- A file elsewhere that a rollback could not undo was named in `status` only while the job ran, and only the first three were. The log now keeps that line, and says if there are more.

## What went wrong

- At first the combined job made one step of each member, and two collectives over all ranks, in each iteration. With 96 ranks and 400 steps those took most of the time. Now a whole phase is one iteration.
- The gates were first kept in `/dev/shm`, and the job never saw them open. A rank has its own.
- Some jobs had never been run as true processes side by side, since the old reference ran one block after another, or the test expected a refusal. They raced, or returned an address, and were mended:
  blocks that wrote one file name with different contents, functions of type `void` whose value was read, and a sum in the order of addresses.
- Thirty-two jobs took their rank in the world for their block's index, and so tried less than they should. Only the comparison with `ebbtide.run` showed that.
- Four jobs keep `strtok`'s position from the constructor to a step. Loading MPI calls `strtok`, and came after the constructor, so they crashed even undisturbed. [MPI now starts first](mpi-lifetime-in-a-block.md).
- In a hook, `ebbtide.once` now refuses arguments that are not values. So 24 jobs that passed it functions or subclasses of arrays now make the call in the constructor, as the changelog says.

## Checkpoints of 0.5.0

**Superseded:** [every job of 0.5.0 now repeats from `setup`](bugs/job-of-0-5-0-resumes-with-its-error.md).

We also let 0.5.0 run and save half of each of 284 jobs, and gave its blocks to new ranks. 54 went on to the right answer, 220 asked to repeat from `setup`, and one crashed. Nine went on to another answer than a whole run of today's.
Six of those are tests of 0.5.0's own silent known issues: it had already computed them wrongly, or saved no trace of the variable. The changelog says to submit such a job anew.
One had written a file, which this trial does not show to the reader. On a cluster that sends a job back to `setup`.
Two get a `SimpleQueue` from `once` in each step, and fill it. A rank cannot see that change, and returned the same queue. It now [makes such a value anew](blocks-on-mpi.md#once-and-shared), and both are right.

The crash was the reader's. It puts a stand-in for any class that it does not know, NumPy took the one for `numpy.record` to mean objects, and stored bytes became pointers. It now reads only plain dtypes.
