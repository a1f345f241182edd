# Kernels, `once` values and memos were handed out for other inputs

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** independent testers (models). With no fault, `once(inv, a.T)` returned the inverse of `a`, one lambda got another's table, and a
Numba closure over `d.T` ran the kernel for `d`. A memo gave `f(1)` for `f(1.0)`, and a packed copy of a strided view.

**Cause.** A hash that was made to notice changes served as an identity. It left out strides, maps' offsets, masks and functions' code.

**Fix.** `job/ranks/keys.py` describes layouts, maps, code, closures, classes and the globals that code reads. What it cannot describe has no
key, and each block computes it. Kernels are keyed by Numba's types, since two named tuples can print alike. A memo shares only values
whose layout a copy keeps, and keeps a lone int or string apart as Python does. Objects of the user's classes in a `once` value are copied
for each block: they had the first block's class, and nothing stopped a change to them.

A later tester found more inputs: the environment, the working directory, a module's `__getattr__`, a generator that SciPy draws from, and
Numba's `overload`. The first three are now in the key, and the last two prevent sharing.

A library's object and a large array inside the user's object were still shared. Hashing them at each save would have refused jobs whose libraries
only fill a cache, so `job/ranks/shared_values.py` copies them, with large arrays mapped copy-on-write from one file in memory. That work found
more faults: closures ran with the first block's globals, a named tuple lost its names, an input that the value viewed was no longer saved, and
only the first block got a call's side effects. A call that changes its own key or a global generator is now made by each block.
So is one whose value cannot be copied exactly: an independent tester (a model) showed local classes, stored ids and a `__del__` that frees a C handle.

**Cost.** A `once` function that reads an open file, a lock or a global that differs by block, or that has side effects, now runs for each block.
Each block holds its own copy of a library's object, less its large arrays, and hashes all of it at each save.

**Test.** `tests/ranks/test_generated.py`: seeded pairs of inputs against plain processes, and `test_equal_inputs_are_worked_on_once`.
`tests/ranks/test_once.py` changes values of each kind.

**Objects that cannot be copied.** A library's object that `pickle` refuses was at first still shared, since to compute it in each block can make it a
lost variable, and so take a job's elasticity. But a change to it was a silent wrong answer. Now only tools are shared: classes that are known not to change,
such as SuperLU, and what stands for a pool, a file or a connection. A library's object that holds nothing unsavable but such a class is copied round it. Any
other value, an address included, is computed at each call. That costs its time and memory in each block, and a fixed size if its changes cannot be seen.

**Inputs.** The copies also copied the call's inputs, so `once(Model, self.config)` missed later changes to `self.config`, and a global in the value failed `is`.
A developer (a model) and an independent tester (a model) both found that. Equal keys number their objects alike, so each copy now gets its block's own input
of that number. A list that the value held twice became two, a cycle overflowed the stack, `numpy.nan` lost its identity, and a shape set in place reached other blocks.
The first fix of that took any `resize` for NumPy's, so a job that appended to an HDF5 dataset copied its tables for each block. An independent tester (a model) showed it.
The same tester saw each block triangulate for itself, since `Delaunay` has a `__del__`. A library's finalizer now counts only if its object holds a path, a descriptor or an address.

**Later finds** of an independent tester (a model), all in `tests/ranks/test_once.py`:

| how it showed | cause | fix |
| --- | --- | --- |
| A kernel or a function from `lambdify` read the first block's globals. | It was shared whatever it led to. | It is shared only if it reads no variable. |
| Every block got the first block's temporary file. | Files were no part of the key. | A call is repeated if a file that Python opened for it has changed, or is the block's own. |
| `spsolve` failed on a shared product. | SciPy sorts indices in place. | Such a matrix is copied. |
| Unlike in 0.4.0, each block made the call if it met a `cached_property`, a method named `eval`, or a memo of arrays. | A lock, a name, and a table that the call fills each spoilt the key. | The first two are described, and the new entries are copied with the value. |
| Unlike in 0.4.0, a k-d tree or many arrays under 1 MiB took memory in every block. | Only large arrays shared their pages. | A tree counts as plain data, and arrays from 16 KiB share one file. |

Blocks also shared nothing when another variable of the environment equalled `TMPDIR`, since each reads it as its own folder. That showed as two tests
that failed only after a `cd` from that folder. A call of `once` in each step still copies an object each time, since the step may change it.

A pointer to over 4 MiB of the job's own library's memory was shared too, so a solver's state reached other blocks. Each block now makes that call, and its memory
moves with it (`tests/ranks/test_hidden_c_memory.py`). That costs the call's time in each block, and up to twice the memory, since each already kept a copy to compare with.

A small object that `pickle` refuses started its job again at the first move, though 0.4.0 had moved it. Its fields and the C memory behind them are now hashed after the call,
and the next build's object is used while they are unchanged (`tests/ranks/test_opaque_objects.py`). Here a false change costs only what was lost before.

**Left.** To compute every such object in each block would multiply the memory of jobs that 0.4.0 ran rightly, such as one that shares a Cholesky factor, and keep them
at one size. So a call that keeps over 4 MiB outside arrays is shared again, unless the object leads to a block's own. A change to it cannot be seen: hashing C memory
missed changes and crashed jobs, and a solver's work space would pass for a change. `tests/known_issues/test_variables.py` shows it.
