# Giving the object of `ebbtide.run` to new processes

**Superseded by [`ebbtide.run` takes a class](run-takes-a-class.md).**

`ebbtide.run(job)` gets one object in one process, and needs a process for each block. A block must have what the caller has set, and it must otherwise see what it would on a
cluster: its own import and constructor, its own threads and files, an MPI that has not started, and hash seed 0. The first version repeated the import and the constructor, and
pickled the variables that had changed. It [dropped three kinds of change](bugs/run-as-processes-drops-changes.md) without a word.

## The options

We ran 17 small scripts with two blocks each. Forking and replaying were prototypes of ten lines, without MPI. We wrote the scripts knowing each option's weak points, so the counts show kinds of fault, not rates.

| option | right | what went wrong |
| --- | --- | --- |
| Fork the caller | 12 | Unseeded generators of the import and of the constructor were equal in both blocks. The blocks shared a file's position. A thread pool hung. Sets of strings had the caller's order. |
| Run the whole script in each rank, as `mpiexec` does | 15 | Each block drew its own copy of an input that the main block had drawn. A line that the main block appended to a file was written three times. |
| The first copying | 10 | Settings of libraries were dropped (two scripts). A shared object, a view and a function's default were parted from what they belonged to. A new grid or ufunc in a dict was dropped. A cached function failed aloud. |
| Copying, as it is now | 16 | A setting inside mpmath was dropped. |

Forking carries everything, and that is its fault: four of its five failures were silent, and nothing can list the generators in a process. It also cannot serve a script that imports mpi4py or PETSc,
since MPI has then started with one rank and cannot start again. An earlier prototype hung in 8 of 233 jobs, on OpenMP or a pool.

Replaying is right about every setting, but it repeats whatever the main block does to files or to a cluster, which can lose data. It has no meaning in a notebook, or for a script's second `run`.

So we kept copying. Its remaining fault is the mildest: the blocks compute what a cluster would, since a cluster never runs a main block either.

## The rules

- **Every variable that the job's code can reach has a name,** down to a function's defaults and cells. The settings of Python, NumPy and the C library are variables too, from one table.
- **Variables that share a mutable object travel together,** in one pickle. We first meant to refer to a part of an unchanged variable by its path, but a set has no stable paths.
- **A variable that differs from one process to the next stays the block's own,** as a rank's number or an unseeded generator does. If the caller has changed it in place, no copy can be right, so it is refused.
  Before, the change was dropped, or every block got block 0's value.
- **What cannot be pickled is refused by name,** unless only an earlier job's constructor has changed it.

Nothing records the globals as they were at import, so a fresh process imports the modules, and the caller's are compared with its. That cannot show a change to a variable that differs in every process.
So the caller also marks the variables when the job's class is defined. Its constructor is wrapped at the first call and not at the definition, which had missed the constructors that `dataclass` adds.

Recording is paid at each construction. With 200 MB and 100,000 dicts in the globals that a job used, it took 1.4 to 2.1 s on a busy host (four runs).

## Rules that refuse too much

| a rule | why not |
| --- | --- |
| Compare libraries' globals with those of a fresh import | Caches differ in nearly every script, and only a guess tells them from settings. |
| Refuse if the main block and the job use one library | That refuses a main block that writes the job's input with h5py. |
| Refuse a main block's bare calls into a library | `np.save` looks like `np.seterr`, and a helper function hides both. |
| Compare the static memory of the user's compiled code | A second job, or a serial reference solution, changes it harmlessly. |

## Why no single rule carries or refuses everything

We looked again for a rule that holds by construction, as the snapshots' closed table does. That table works because a snapshot wants *the same* process back. `ebbtide.run` wants several
*different* ones: each with its own import, and all with the main block's changes. Both lie mixed in the caller's private memory, which the kernel sees only as pages.

**Fork, and refuse what the table cannot copy.** We forked six small callers twice each, and counted their threads and descriptors:

| the caller had | the two forks | could the kernel's list refuse it? |
| --- | --- | --- |
| set mpmath's precision | right | no need |
| an unseeded generator of NumPy | drew equal numbers | no: as many threads and descriptors as in the first row |
| only imported `scipy.stats` | drew equal numbers | no |
| a file name made from its process id | had the same name | no |
| a set of strings | had another order than on a cluster | no |
| imported mpi4py | each had a world of one rank | yes, and so it would refuse a documented way to port |

That trades one silent fault for worse ones, in scripts whose main block sets nothing at all.

**Replay, and refuse a main block whose effects reach outside the process.** A tracer could enforce this, and settings would then be right. But it refuses a script that writes its input, submits a job or calls
`run` twice, and every notebook. All of those work in 0.5.0. It was not built.

**Compare the libraries' globals.** A prototype saw mpmath's precision. It missed `np.seterr` and `decimal`'s context, which live in C, and it objected to `tempfile.mktemp`.

So the table in `job/copying/settings.py` stays: it is a list of examples, but without it a seed or a rounding mode would be dropped in silence too.

## Telling a setting by its use

We had thought that only a guess tells a package's settings from its caches. That is true of their values, but not of their use: a package fills its own caches, and only reads its settings.
So the fresh process lists every value that attributes and string keys reach in the packages that it has loaded, and the caller compares its own. In a rank, the key of each value that differs
is replaced by a subclass of `str` that notes comparisons, which every lookup then makes. A hook that looks a value up and leaves it unchanged has missed a setting. No value is touched, and a run with no difference pays nothing in its steps.

The listing and the comparison cost each run 0.02-0.03 s of processor time with mpmath (5,600 values), 0.18-0.19 s with `scipy.stats` too, and 0.23-0.25 s with pandas as well (51,000; three runs each).

Carrying the values instead would be a guess again: a flag such as `_initialized` would arrive without the thing that it stands for.

We tried nine scripts, on mpmath, SymPy, pandas, SciPy, Numba, h5py, joblib with tqdm, and PyYAML with pydantic and Jinja. In 18 runs the main block only used the package, as for a reference solution,
and none was refused. In nine it changed a setting, and six were refused by name. The rule missed h5py's, which lies in C, and those of joblib and PyYAML, which add a key.
A key that is absent cannot be watched, and to watch its whole dict would refuse each registry that a later import has added to.

**Compiled code** shows no lookups, so there the memory is carried. A library that the user loads by its path has `.data` and `.bss` as one more variable, with pointers into libraries counted as offsets.
If it points to allocated memory it cannot be pickled, and so a change is refused. Extension modules and the system's libraries are left out. By reasoning, any call changes their caches of pointers, so nearly every script would be refused.

The hope was that one rule would let `job/copying` shrink. It has grown by about 330 lines instead, and the known issue is narrower, not gone.

## Refusing what cannot be read

All the rules above compare values, so whatever they could not read was dropped: PETSc's options, PyTorch's seed, a variable of a Fortran module. We turned that default round.
The code that no rank repeats is known: the main block up to the call, the functions under way, a notebook's cells, and the modules that only the caller has imported.
If that code names something unreadable which the job's code names too, the run is refused. Two packages count as one if either requires the other.

| option | outcome |
| --- | --- |
| Fork the caller, and import only the user's modules again | It mends the forks' equal generators and file names only in the user's code. A package's own generator, the hash seed, threads and a started MPI stay wrong. |
| Replay the main block only where it shares a package with the job | A sweep that saves each result, and every notebook, would still need the refusal. A reference solution would run once in each block. |
| Trace the main block's calls | It slows the main block, and sees no assignment. |
| Refuse only bare calls and assignments | A guess: `status = solver.init(n)` sets as much. |
| **Refuse any common use, except of packages whose ways to settings are in a table** | Chosen. |

The first four were rejected by reasoning. The price is that a right script is refused if its main block computes a reference with the job's own compiled kernel. It then passes `unchanged`, as `--from` has `--variables new`.
The table keeps the commonest scripts working, such as one that writes its input with h5py. Its rows come from what we know of each package, not from a search of its source.

The first version counted a function that the main block only passes to the constructor as called, which refused `Job(rhs)`. One mention of a function that the job holds now does not count.

We then tried 26 small scripts, on f2py, gmpy2, SciPy, pandas, Numba, NetworkX, Matplotlib and others, and one notebook. They showed that patches such as `math.pi = 3`, the start method of `multiprocessing` and a line of `%time` were missed.
They also showed two wrong refusals: of a variable named `config`, and of any main block that had made a figure. Now 15 of the 16 that set something are refused, and the ten others run. The last sets a warning filter, which counts only if the job names a warning.

A review with further scripts found eight right ones that were refused:

| script | cause | now |
| --- | --- | --- |
| A sweep under tqdm | A rank's own fingerprint read the members of every class, which counted as the job's use. | It reads only the user's classes. |
| A pool named `p`, and a job with `self.p` | Any name in the job's code counted as a global's. | An unreadable global of the script is left out if a rank lacks it, nothing else holds it, and the code has that name only as an attribute and no way to the module. |
| attrs, dateutil, Click and Rich on both sides | They were not in the table. | They are. A job that names Click's context is still refused. |
| A factorization by `splu`, and a Numba function that seeds, on both sides | Nothing shows whether the call has left something behind. | They still need `unchanged`. |

## The ranks

They are untraced, with no worker or store, because the manual promises that they write in the caller's own directory. That also makes them an independent reference for `check`.
Ten iterations of an example took 0.5-0.7 s with 3 blocks. With 23 they took 0.9-2.0 s when the ranks were forked from a fresh parent, against 3.0-4.5 s when each was executed (one run of each of four examples).
The seven jobs of 0.5.0's manual and the five examples give that release's digests, and so do the ten of them that can have 23 blocks (`tests/job/test_digests.py`).
