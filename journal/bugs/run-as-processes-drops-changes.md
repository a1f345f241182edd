# `ebbtide.run` as processes misses three kinds of change

Status: fixed

**Found by** a model, by reading `job/copying.py`, and confirmed by running each. What the caller has set should be [carried or refused](../starting-from-a-state.md#ebbtiderun). These are neither.

| What | Cause | Why it is not refused |
| --- | --- | --- |
| A setting that the main block makes in a library is dropped. With `decimal`'s precision set to 3, the blocks computed 28 digits. | A rank does not run the main block, and only the user's modules and the two global generators are compared. | A library's settings cannot be told from its caches, which differ from a fresh import's in nearly every script. |
| A change to C state after the job's construction is dropped, such as `srand(7)`. | A fingerprint does not read C memory. | Any call changes C memory, so only a guess could say which change matters. |
| An object that lies inside both a changed and an unchanged variable becomes two objects. | The changed variable is pickled whole. Its pickle can refer to another variable, but not to a part of one. | Variables also share objects for which a copy is as good, such as dtypes and paths. Naming parts by their paths would carry it; that was not tried. |

A job on a cluster is not affected, since it has no main block.

**Fix.** Variables that share an object now travel together, and the settings of Python, NumPy and the C library count as variables. So all three examples are carried.

The static memory of the user's `ctypes` libraries is now a variable as well, and a setting in any package's Python code is [refused when a hook uses it](../running-a-job-object.md#telling-a-setting-by-its-use).

What cannot be read is [refused if both the caller and the job touch it](../running-a-job-object.md#refusing-what-cannot-be-read). That covers extension modules, system libraries, `cffi`,
packages' seeds and registries, and the positions of files and generators.

**What remained** was any change by code that the caller never names, such as a test's fixture. Counting fixtures as the caller's code refused right tests.

**The rule.** `ebbtide.run` now [takes a class and its parameters](../run-takes-a-class.md), and gives the blocks nothing else, as `submit` does. So it promises to carry no change, and a script that passes an object stops with the edit and a warning.
The cost is that a main block's seeds and settings reach no block. That is no bug: a cluster never ran a main block, and `mpi4py.futures` drops its caller's settings too.

**Test.** `tests/rank/test_run.py`.
