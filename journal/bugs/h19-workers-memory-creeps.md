# A worker's memory crept up with every move

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** the project's own soak test, and measured again on 0.5.0. A job of 12 blocks was resized among 1 to 3 workers every 3 s. Over 280
requests its oldest worker grew from 142 to 323 MB, and from 40 to 98 descriptors, with no sign of an end. The coordinator stayed at 50 MB.

**Cause.** Each block imports the job's modules for itself, and four things kept them after it had left:

- two caches of what kind of object a class makes, which held 4,096 classes each. A class leads to its module's globals. Python's own records of
  subclasses then grew with the square of their number;
- the classes, locks and pools that a key names by identity, and the results under such keys;
- values of `once` that no other block could share;
- the files in memory through which equal arrays share pages, one for each place in a page at which such an array had begun.

**Fix.** The caches are emptied before each full collection. Keys name objects by serial numbers, and hold no reference. Results and values that
only one block can use go with it, and a file of pages goes with its last array. In the same soak the worker then stayed between 164 and 190 MB
through 320 requests, with no trend in the second half, and held about 38 descriptors.

**Test.** `tests/ranks/test_leaving.py`, and the last test of `tests/ranks/test_once.py`.

**Left.** A library that holds one of a block's classes or functions keeps that block's module globals, though not its job object or its state.
Numba does for `vectorize` and for a named tuple as an argument, in registries that have no way to remove one. A block that leaves is now taken out of those of
`POINTER` and `atexit`. The collector cannot see the argument types of a `CFUNCTYPE`, so a block that has no finalizers now takes the methods off its structures as it leaves.
Taking the function off a `vectorize` was tried. It works only until the first call, since the compiled code's environment holds the globals in a field that is read-only. Emptying the modules of a block that
leaves would end this, but a kernel or a library's object from `once` may still run that block's code. `tests/known_issues/test_variables.py` shows it.

An independent tester (a model) found two more, now mended. The caches of `typing` held a block's classes, and are emptied with the others. A call of `once` whose inputs
differ in each build left a value at each move, and now only the last 16 that no other block has used are kept.

A last trial also gave Numba's environments empty globals. The module still stayed alive, and a `vectorize` that had lost its function could compile no new type for
another holder. It was not kept.
