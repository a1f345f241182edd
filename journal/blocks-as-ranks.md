# Each block as its own rank

**Problem.** In 0.3.0 a worker's blocks shared one job object, and a [detector](hidden-state.md) repeated sampled steps to find
what a job kept outside its state. Tried on 64 habits of people who port MPI programs, it let 9 of 18 slips end with a wrong
answer, and failed 6 of 46 correct idioms. A buffer made in the constructor was overwritten by the next block. No sample can
decide the question, so the question was removed: a block owns its variables, and they travel.

A prototype of 750 lines gave 63 of the 64 the right answer. It left raw descriptors, C handles, temporary paths, static variables,
changed memos and the environment silently wrong, turned warming up off, and paused a shrink for 10 s with a constructor of 4 s.

## What travels

| option | verdict |
| --- | --- |
| A process for each block | Cures even state inside packages, but each block then costs an interpreter, and every message a system call. Not built. |
| Only what has changed since the build | Smallest, and handles are the new worker's for free. But constructors read clocks and draw seeds, so the first build's values would have to be stored too, and a patch needs both builds to have one shape. Not built. |
| One pickle that replaces the new build's objects (the prototype) | An object that owns a C handle is replaced by a copy, and its `__del__` frees the handle. A library that holds the original keeps a stale one. |
| **All travels, written into the new build's objects** | Chosen. A build lists its objects by path; the path is also the name in an error. |

Three kinds of entry stay behind: code; a name of something in the process (a descriptor that the build opened, a mapped
address, a temporary path); and a large value that has not changed. The prototype failed a job whose large array was random.
Now a constructor's array stays behind only once two builds in the process have agreed on it, and a cache's only if the hook drew no
random numbers. The price is that a worker with one block saves its constructor's tables.

`lru_cache` hides its table, so the user's functions get one written in Python, which travels like any dict. A hit is slower.
That alone would have run a slow memo once for each block: 48 s instead of 6 s for eight. So a slow call is shared if the function
names only pure packages, and the globals that it names are equal and unchanged by the call. The same fingerprint shares Numba's kernels.

**Static variables** are swapped and carried, and not just watched, since scratch in `.bss` is what gfortran makes of any large local
array. A private copy of the library for each block was rejected: a process never unloads one, and pybind11 refuses to register a type twice.
Only the words that changed since the build travel, so the build's pointers stay the new worker's. Heap memory behind those pointers is
found by glibc's chunk headers, which covers Fortran's allocatable arrays and a C solver's context. A changed word that is an address
stops the job. Cython counts references in its statics, so those that hold Python objects are left shared, and its module's globals are watched.

The state is no longer copied after `setup`, since that would part it from `self.u` and its views. A job that returns an array and also
reads it later as the first values now sees it change, as under MPI. No rule can tell the two apart; the changelog has the step.

## Costs, for a block of the Krylov solver

| change | before | after |
| --- | --- | --- |
| Swap a generator only once a probe of a few bytes shows that it was used (the prototype swapped all, at 2 µs) | 2 µs | 0.50 µs a switch |
| Compare the probes as `bytearray == memoryview`, which is `memcmp`; the other way round unpacks each byte | 0.50 µs | 0.35 µs |
| Stop resolving the job's folder for each line of `/proc/self/maps`, and compile each module once. Measured together; the first took most in the profile | 25 ms | 5.5 ms a build |
| Declare the mesh's halo buffers as scratch | 13.7 kB | 4.2 kB of variables |

[The page of measurements](measurements.md#what-a-blocks-variables-cost) has the solvers' figures. Whole runs on a shared host varied by more than the 2% that was to be
shown. Alternating short steps in one process resolved it: six solvers lose 1.3% or less, and Krylov, which switches three times in 120 µs of
computing, loses 3.0%. So Krylov misses the target. Six pairs of whole runs on 4 workers, side by side with 0.3.0 on a busy machine, gave it
0.99 to 1.40 times the time, with a median of 1.07. That also holds the core scheduler and the checks of arrays' layouts, which were not measured apart.

A test with the collector off found that a block which had left kept all its arrays: a pickler referred to itself through its file, and to the inventory.

## Building without a pause

A thread was the first idea. But a SQLite connection, a signal handler and Numba's generators belong to the thread that made them, and a thread
would run while another block's modules and generators are installed. So a build runs on a greenlet of the main thread, and a signal every
millisecond lets it give way. `time.sleep` resumes with its deadline kept, so a constructor that waits costs the job almost nothing.
It gives way only where every frame is the user's or NumPy's, since other libraries may hold locks. A constructor that computes still
takes its time from the worker's core, in slices of 50 ms. With six blocks to build and steps that sleep, the longest time between two
iterations was 0.07 s in a shrink and 0.09 s in a growth with a constructor that sleeps 4 s, and 0.12 s in a shrink with one that computes.
Each handoff came 9 to 25 s later, and none was declined.

A build that is repeated must not empty the file that its block is still writing, so it opens `"w"` without truncation, rewrites the same header,
and is then given the saved position. If the build fails with an `OSError`, as when HDF5 finds its file locked, it is made again on arrival.

## `ebbtide.run`

A notebook cannot be imported again, and its job may have been changed since it was built. Forking a process for each block would lose threads and
share file positions. So the job, its classes and the globals that its code names are copied. Copies alone would give every block the same
unseeded generator, so the constructor is run twice more, and again for each block if those two disagree. A first version took any change in
`random`'s state for a seeding, and gave all blocks one stream after a single draw; it now looks for the state in the unseeded sequence.

## Check

In one process, state inside a package survives every pretended move. The moved run now starts a fresh process at iterations 0, 1, 4, 16 and so on,
and at the result, and moves within the process for up to half of its time. Checking a job of 260 short iterations takes 9 s on a busy machine.

## A second trial, with 102 new jobs

Each job had one habit of people who port solvers, and was compared with one process for each rank. The first 70 ran against the design
as above: 29 were silently wrong under `ebbtide.run`, and 31 on a cluster with a shrink, a growth and a killed worker. The other 32 were
written after the first fixes, and found more. The faults were of a few kinds.

| kind | example | now |
| --- | --- | --- |
| A resource was sorted by its package, but held the job's data | Numba's typed lists and dicts, `threading.local`, an event, a weak dict | The contents travel. |
| A copy replaced an object that a resource still held | a `StringIO` under a CSV writer | It is written in place. |
| A change was invisible to the fingerprint | a running hash, `array.flat`, a long tuple of lists, an SQLite transaction in memory | It is seen, and travels or stops the job. |
| A setting of the interpreter was shared, and stayed behind | `sys.stdout = devnull` on all ranks but 0; a warning filter or log level set in `setup` | Swapped and carried. |
| A memo was computed again from other inputs | a lagged preconditioner under `functools.cache`, which is the advice for factorisations | One solve is hashed, and a difference stops the job. Hashing the inputs would have stopped any method of a job with a counter. |
| `ebbtide.run` repeated only plain assignments | `np.random.seed(rank)`, `if rank == 0:`, `from parallel import rank` | It follows names through all statements, classes and modules. |
| `ebbtide.run` shared what it could not copy | a `jitclass` object, a C handle, a kernel that reads a global set in `setup` | Constructed for each block; a kernel is copied. |

A set's order depends on its table's size, on removed slots and on where `pop` stopped. Inserting members again cannot give that, so
the table is copied as memory. A Cython `cdef` object is found by its symbol, and joins the watched globals.

Comparing the streams and the log level, and swapping the filters, took a bare switch from 0.22 to 0.34 µs (the least of 200 timings, on a
busy machine).

One fix was wrong at first. Saving the attributes of any class with its own pickling also copied enum members, and only a move at an
even iteration showed it. It is now done only for a `__getstate__`.

## Closing what that trial left

| gap | rule now | what lost, or failed |
| --- | --- | --- |
| Closed files in a temporary folder | Each block has a folder of its own, and what has changed in it travels. | Noting the files that a block opens misses compiled code and programs. Carrying every folder that a variable names would write one block's stale copies over another's files. A real `TMPDIR` for each block would put every switch on the slow path. |
| `ebbtide.run` added a constructor's additions twice | The first construction notes what it changes, and each copy undoes that first. The caller's later changes are put back. | Comparing two more runs cannot tell `total += draw()` from `total = draw()`. |
| A global that Numba had frozen | A hash of each such global travels with the kernel, and compiling against another value stops the job. | A check when saving misses a global that changes between the restore and the next call. |
| `builtins` | Swapped once a block has set one, and carried. | |
| Attributes of enum members, exception classes and named tuples | They travel, and `ebbtide.run` copies those classes, and the user's loggers. | A copy of a plain named tuple or enum is another type to Numba, which would compile for each block. So those stay shared, and a change stops the job. |
| `id(x)` | An int that is the address of a saved object is saved as that object's id. Only such a job is saved twice. | |
| Thread-local C variables | Swapped and carried with the static ones. | |
| A stripped Cython module | It stops the job, unless it is declared as scratch. | Watching its memory cannot see a `cdef list` grow. |

**The late checkpoint** was Numba compiling the methods that read a typed list, during the first save. That took 0.32 s of processor time,
against 0.02 s for later saves, and the coordinator waits 200 times as long as the last save took. The first reading of each type now
runs on another thread. Any other cost that is paid once would still put off one checkpoint.

## The solvers against 0.3.0

The 3.0% above compared a switch with no switch. Against 0.3.0 itself, one worker of 8 Krylov blocks lost 5 to 12% on a busy machine. A
switch that takes 0.34 µs in a loop took 2.8 µs there, since each block's arrays empty the caches. No one part dominates: of 8.5 µs for three
switches, the module table took 3.2, the counts of names 2.7, the generators' probes 2.6 and the streams 1.8, each measured by leaving it out.

So the time was sought in the calls. A small array is sent as bytes, a receive that is done reads no clock, and each block has its own code
objects, which the interpreter specialises for its classes. Together those gained about 4%. Keeping the view of a receive buffer gained about 1% more,
which is within the noise, and was taken out again: the view went stale if the array was resized or given another dtype in place, and the
job then got a wrong answer. Keeping it from the first use had also pinned fresh arrays in the heap, at 9 MiB a worker for the particle solver.

These are times over those of 0.3.0, on a 32-core AMD EPYC virtual machine that ran nothing else, but whose host had other tenants. The first column
is the processor time of one worker of 8 blocks, with two processes taking short steps in turn on one core: the median and range of 8 such pairs.
The second is the time of an iteration under `python -m benchmarks.solvers.footprint`: the ratio of the medians of 5 runs, before the last fix above.

| solver | one worker | 8 workers | iteration with 8 workers, s: 0.3.0 | now |
| --- | --- | --- | --- | --- |
| transpose | 0.997 (0.980 to 1.004) | 1.09 | 0.67 to 0.84 | 0.74 to 0.81 |
| spectral | 1.015 (1.002 to 1.027) | 0.99 | 0.29 to 0.36 | 0.29 to 0.34 |
| Krylov | 1.040 (1.028 to 1.152) | 1.12 | 1.13 to 1.38 | 1.23 to 1.49 |
| stencil | 1.021 (1.001 to 1.025) | 0.88 | 1.13 to 1.58 | 1.07 to 1.46 |
| Boltzmann | 1.019 (1.010 to 1.048) | 0.98 | 1.07 to 1.62 | 0.99 to 1.52 |
| particles | 1.028 (1.019 to 1.033) | 1.06 | 0.45 to 0.56 | 0.46 to 0.61 |
| sweep | 1.012 (1.006 to 1.025) | 1.01 | 0.74 to 0.87 | 0.74 to 1.03 |

Krylov and particles miss the 2%, and the stencil is at it. Whole runs cannot resolve it: 31 further pairs of short Krylov jobs on 8 workers gave
0.48 to 2.13, with a geometric mean of 1.01 and a standard error of 0.07. Three of Krylov's eight pairs on one worker lost 9 to 15%, and the rest 3 to 4%.
The cause was not found; where its arrays happen to lie in memory is a guess.

## A number taken for the process id

On a fleet of small machines, a job of 1,404 blocks failed at a move: "self.blocks holds something that was not built again". A build takes any int
that equals its process id, a descriptor that it has opened or a mapped address for a name of something in the process, and left it behind.
Process ids on a fresh machine are that small, and a test that makes the id 1,404 gives the same error. Had the number been drawn at random, the
block would silently have got the next build's. Now the value is saved too, and is replaced only if the next build's number in that place is also
such a name. So a mistake needs the same accident in two builds in a row, with two different values.

That accident is likely in a list of small numbers drawn without a seed: of a hundred digits, one will equal a descriptor in the same place in both
builds. So in a collection of more than eight numbers, a small one counts as a descriptor only if they all do. A number is also kept when the next
build has nothing in its place; it used to be dropped from its list. A single drawn number, or one in a short collection, can still be mistaken.

## What is left

- State inside a package from an index, which only `check` finds.
- The rarer gaps that [the manual](../docs/jobs.md#values-and-variables) lists, such as attributes set on a library's module.
- Heap memory that a handle comes to point to after the build is seen only through the changed pointer, which stops the job.
- At the start and after a crash, a worker's blocks are built one after another.
- The source did not shrink. The detector and its helpers were 3,100 lines, and closing the prototype's gaps took more than that.
