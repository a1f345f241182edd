# Kernels, `once` values and memos were handed out for other inputs

Status: fixed

**Found by** independent testers (models). With no fault, `once(inv, a.T)` returned the inverse of `a`, one lambda got another's table, and a
Numba closure over `d.T` ran the kernel for `d`. A memo gave `f(1)` for `f(1.0)`, and a packed copy of a strided view.

**Cause.** A hash that was made to notice changes served as an identity. It left out strides, maps' offsets, masks and functions' code.

**Fix.** `job/ranks/keys.py` describes layouts, maps, code, closures, classes and the globals that code reads. What it cannot describe has no
key, and each block computes it. Kernels are keyed by Numba's types, since two named tuples can print alike. A memo shares only values
whose layout a copy keeps, and keeps a lone int or string apart as Python does. Objects of the user's classes in a `once` value are copied
for each block: they had the first block's class, and nothing stopped a change to them.

A later tester found more inputs: the environment, the working directory, a module's `__getattr__`, a generator that SciPy draws from, and
Numba's `overload`. The first three are now in the key, and the last two prevent sharing.

**Cost.** A `once` function that reads an open file, a lock or a global that differs by block now runs for each block.

**Test.** `tests/ranks/test_generated.py`: seeded pairs of inputs against plain processes, and `test_equal_inputs_are_worked_on_once`.

**Left.** A library's object, or an array of 1 MiB or more inside the user's object, is still shared, and a job that changes it is not stopped.
Hashing them at each save would refuse jobs whose libraries only fill a cache.
