# Catching hidden state on the cluster, and warming newcomers up

The detector described here was replaced in 0.4.0: see [blocks as ranks](blocks-as-ranks.md). Its last commit is 4697f7e.

**Problem.** A counter on `self` gave a wrong sum after a growth, and a leftover `COMM_WORLD.allreduce` summed one rank. Only
`check` saw the first. A newcomer's lazy compilation stalled the whole job. The aim was no wrong answer, no false alarm, and
under 1% of the job's time. All figures below were taken on a machine that was busy with other work, unless marked quiet.

## The design, and what was weighed

| option | why not, or why |
| --- | --- |
| Fail on any change to `self` or a module | Scratch space, memos and timers all change. It became the survey, which only decides whether to repeat. A look at a shipped example takes 0.7-1.5 ms, and finds nothing. |
| Fork the owner and compare the fork with a fresh process | Not built. A fork hangs in thread pools and OpenMP, and forks share unseeded generators, so those look seeded. |
| One lasting second process for each worker | Not built. It would compile once, but it gathers the same hidden state as the owner, and then agrees with it. |
| One fresh process for each batch, newest iteration first | Chosen. No repeat finds what the iteration before it left, and nothing stays in memory. A process costs about 0.3 s. |

Only the owner against a *cold* repeat is evidence, since a cold repeat is exactly a move. My first plan also took a
difference between two runs in one process as proof. It is not: a cache that mirrors the state, or a table that only grows,
is right under every real history and wrong when an iteration is played twice. The second, *warm*, run now only finds what
varies, and overrules excuses.

"The repeats agree with each other" is weaker than it sounds. Two repeats agree on a timing that is rounded, on a tossed
coin, on a stop file that has appeared since, and on the zeros of fresh memory. So one process has a frozen clock, one a
racing clock, another time zone and `MALLOC_PERTURB_`; draws from unseeded generators and reads of changed files are noticed
directly; and a third process runs over a second later. The reverse also happens: `np.random.seed` in `setup` makes cold
repeats *disagree*, which the simple rule would pass as "not reproducible". The warm run plays the recorded setup first, and a
value that is random cold but fixed warm is hidden state.

State that only `result` reads must be caught before a move or a crash removes the evidence. So `result` is tried early, with
its collectives answered by echoing, once after a recorded hook and once cold.

## What failed

- **Process ids.** A test job sent `len(set(pids)) > 1`. Every fresh process agreed on it, and the job was failed. Asking for
  a process id now counts as reading the outside world. That flag at first also caught what libraries do while they are imported,
  which excused five true faults in the tests; it now looks at who is asking.
- **Stale corners.** The Krylov benchmark was failed by a31311b: it sends faces whose ghost corners are left over in scratch
  space, and which no receiver reads. Deciding that needs the receiver, which is usually on another worker. An array in a message
  now counts only if every sampled element differs and the fresh one is not blank. A halo that lags by an iteration in a zeroed
  buffer is therefore missed, with a line in the log. Replaying the receiver with the other bytes would close this; it is not built.
- **Repeating every block at the start** (a31311b). I expected the lowest priority to make it free. On quiet 8-core machines
  it added 5-12 s to runs of 10 s, where the gap to MPI had been 1-2 s: workers poll rather than idle, and memory is the limit.
  The worker's own share was 4.05 s for the all-to-all and 2.56 s for the spectral solver (one block a worker), for hashing
  scratch arrays and recording. From 986a519 a large array is not read at all, and the repeat waits until a block moves, is
  restored or shares residue, since until then the answer is MPI's. One block then stands for those like it.
- **Two needless repeats.** `Ellipsis` in a tuple of slices counted as opaque, so `result` seemed to read residue; and a look in
  mid-step made the first block's cache seem unlike the rest. Mending both took the Krylov solver's repeats from 1.99 to 0.78 s,
  and the stencil's from 2.20 to 0.92 s.
- **A process or four for each of 120 workers.** On 12 cores, 381 repeats were runnable at once, an iteration's overhead was
  490 ms against the release's 21 ms, and the job never grew. Now the coordinator grants four claims for each kind of residue. The
  same benchmark then made all six resizes, with an overhead of 71 ms at a load average of 60 from other work; it has not been
  repeated on a quiet machine. The replayed job's pacer moved out of its file, so that it has no residue.
- **Jobs that vary.** A growing list of timings differs in a new entry each time, so each sample got its own trial, and a growth
  missed its deadline. An examination now ends at its second doubt.

## Costs now

Seconds for the worker that paid most, on 8 workers; see `docs/hidden-state.md` for the table. With 8 blocks a worker: 0.09-0.29
in the worker and 0.54-0.92 in repeats. With one block a worker and a move: 0.26-1.16 and 1.74-5.00, and the short runs waited up
to 1.36 s at their end. That last case is over 1% of a two-minute job. I kept it, since the other choice is to move a block
unchecked. These are the workers' own accounts: the machine was too noisy for a comparison of whole runs to show 1%.

A block that received 640 MB in an iteration left its worker's peak memory at 176 MiB, against 175 without a recording, and the
repeat took 171 MiB. Recordings go to a file, which took 2.8 GB/s here, against 1.3-1.5 GB/s for a memfd.

## Warming up

The giver records an iteration, the newcomer plays it, and the giver holds back its `Ready` until it has. So the handoff
protocol is unchanged, but for a message that extends the deadline. With a real Numba kernel the newcomers compiled for 36 s, well
past the old deadline of 20 s, and the longest gap between two iterations of about 0.15 s was 0.39 s.

The newcomer is a real worker, so it cannot be confined for good. If the recorded step made no write call, it plays on the main
thread; otherwise on a thread that Landlock confines. It uses a cache of its own, since a cache that mirrors the state would be
stale when the block arrived. Jobs whose first calls were quick are not warmed up, so their resizes are as they were.

## Leftover MPI calls

Replacing `MPI.COMM_WORLD` misses `comm = MPI.COMM_WORLD` in a module that was imported before `ebbtide.run`. So the guard wraps the
methods of the compiled classes. `Get_rank` at import is refused too, although it may be unused: whatever is derived from it is
silently wrong. `ebbtide.run` comes too late to see that call, and reads the module's assignments instead.

## A second look, by someone who had written none of it

New jobs were run on a real cluster, on a busy machine: each with 1.6 MB of state a block, so that none was cheap.

| job | what went wrong | remedy |
| --- | --- | --- |
| All blocks leave the same residue, and one reads it | By design, only five workers of a wide job repeated. | At a move or a restore every block is repeated, once. |
| A norm taken in iteration 0, a mask written in `setup`, a step length that adapts and then stays | Each completed with a wrong answer after a suspension: the restored job has no residue at all. | Residue that has stayed the same for three looks is repeated at once, and checkpoints wait for that. |
| `if calls % 10 == 0`, and a first residual in the stopping test | Wrong answers: the recorded iteration is not one in which the number matters. | Probes. |
| `(datetime.now() - start).seconds` in the state | A false alarm: every fresh process has just started, and a time zone cancels out. | `datetime.now` and `MPI.Wtime` are distorted too, and the pause of a second now comes between loading and playing. |

**Every block, or a better aim?** I weighed aiming the sample by the lines that each block executes. It was not built: it
cannot see `weight[block.index] * count`, and it needs tracing in the worker. In a job whose workers wait for each other, five
workers that repeat cost about as much time as all of them do. What swamped the crowded host was each worker's *trials*, so
those are now what is claimed, by the set of leaves that differ.

**Settled residue.** My first version only started the repeat, and the three jobs still completed wrongly: the suspension
overtook it. Hence the wait of checkpoints. To see that a place has stopped changing, the survey has to go on reading it, so an
array that is large or known to change is read at 256 spots. That also tells which block's large array has changed.

**Probes.** Writing any other value into a number is unsound: the index of a memo, once altered, makes a state that no real
history could. So a counter must advance alike in two plays of one iteration, and a float must be one that a fresh process does
not rebuild and that no clock changes. The watching integer was at first left on the job object, where the repeat's survey took
it for the sampled block's doing, and a counter in another block was missed; an existing test showed that.

**An unused rank.** Refusing `Get_rank` at import broke jobs that the release ran correctly. Returning a poisoned object would
not work under `ebbtide.run`, which comes after the import. So the source is read, and a rank that can only reach a log passes.

**Not done.** MPI calls from a shipped library would need its import table patched; refusing every library that links to MPI
would break those that merely hold an unused driver. A halo that lags in a zeroed send buffer still completes with a wrong answer
and a line in the log.

**Costs after these changes,** with 4 workers on 4 cores that other work shared (load average 50-60), one run each. The seven
benchmark solvers as they stand, one block a worker and no move, made no repeat and spent 0.03-0.05 s on surveys. With a counter
and a timer, 8 blocks a worker and a move, the worker that paid most spent 2.10, 0.51, 3.86 and 0.68 s of wall time recording, and
1.33, 1.33, 4.05 and 1.95 s of processor time in repeats (all-to-all, spectral, Krylov, stencil). That is over 1% of a short job. A
job of 120 workers was not run again.

Recording all 32 blocks of a worker (128 MiB) at once stalled one iteration of `benchmarks.resize large` by 1.4-3.0 s on quiet
machines, against 47 ms before. The recordings for a move are now spread over eight iterations. That has not been timed again.

## As built for 0.6.0: variables

**A block is moved and saved whole.** Its attributes, globals, open files, threads, process pools and libraries all come along.
[A few things](../docs/limits.md#what-is-refused), such as a network connection or a GPU, cannot be saved. While a block holds one, the job runs on unmoved and unsaved, and `status` says why.

`state` is the part that the digest covers, that you can fetch, and that [`--from`](../docs/jobs.md#starting-from-another-job) gives to another job. So keep your fields there.

| to save memory or storage | meaning |
| --- | --- |
| `state_only = True`, on the job | You declare that no hook reads what an earlier one has left outside `state`, the constant and the cache. Checkpoints then hold only states and files. A restore repeats the import, the constructor, `constant` and `cache`. **A false claim gives wrong answers,** so test it with `check`. |
| `ebbtide.shared(function, *args)` | At import or in the constructor, it computes a [value](../docs/jobs.md#values-and-variables) once on each machine. Blocks share its arrays until they write to them. The value must not depend on the block. The blocks each make the call, in turn, if it changes a variable, a setting, a generator or a file's position, or uses your compiled code or a package other than NumPy, SciPy, pandas, h5py and the plain parts of Python's library. |
| `ebbtide.once(function, *args)` | In a hook, the call is not repeated while its arguments, the function's variables and its value stay the same. The arguments must be [values](../docs/jobs.md#values-and-variables). It is a plain call elsewhere, and if `pickle` refuses the value, unless that is a file to write, a connection, a lock or a SciPy factorisation. A value that holds or views an argument is made anew for another object. Besides each function's newest value, and files to write, a block keeps 16 MiB of values that its last step has not used. |
| `ebbtide.scratch(shape, dtype=float, order="C")` | An array of zeros, as from `numpy.zeros`. Pages that are still all zeros are not saved. |

## As built for 0.6.0: on a worker

| | in a block |
| --- | --- |
| `__main__` | Is the job's script, but its `if __name__ == "__main__":` block does not run. |
| `sys.argv`, standard input | Are empty, but for the file's name. Pass parameters with `-p`. |
| working directory | Is a copy of the shipped files. New files are [stored with the job](../docs/files.md), after `atexit` handlers have run. |
| temporary files | `tempfile` and `TMPDIR` name the block's own folder. |
| child programs | End with the block, daemons included. One that starts MPI gets a world of its own. |
| NumPy | Is imported before your file, with BLAS and OpenMP on [the job's threads](../docs/programs.md#threads-and-memory): one by default. |
| what you print | Reaches [`ebbtide logs`](../docs/managing.md). |
