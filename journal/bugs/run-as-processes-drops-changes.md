# `ebbtide.run` as processes misses three kinds of change

Status: partly fixed

**Found by** a model, by reading `job/copying.py`, and confirmed by running each. What the caller has set should be [carried or refused](../starting-from-a-state.md#ebbtiderun). These are neither.

| What | Cause | Why it is not refused |
| --- | --- | --- |
| A setting that the main block makes in a library is dropped. With `decimal`'s precision set to 3, the blocks computed 28 digits. | A rank does not run the main block, and only the user's modules and the two global generators are compared. | A library's settings cannot be told from its caches, which differ from a fresh import's in nearly every script. |
| A change to C state after the job's construction is dropped, such as `srand(7)`. | A fingerprint does not read C memory. | Any call changes C memory, so only a guess could say which change matters. |
| An object that lies inside both a changed and an unchanged variable becomes two objects. | The changed variable is pickled whole. Its pickle can refer to another variable, but not to a part of one. | Variables also share objects for which a copy is as good, such as dtypes and paths. Naming parts by their paths would carry it; that was not tried. |

A job on a cluster is not affected, since it has no main block.

**Fix.** Variables that share an object now travel together, and the settings of Python, NumPy and the C library count as variables. So all three examples are carried.

The static memory of the user's `ctypes` libraries is now a variable as well, and a setting in any package's Python code is [refused when a hook uses it](../running-a-job-object.md#telling-a-setting-by-its-use).

**What remains.** These changes of a main block are dropped:

- one within an extension module, a system library, a library that `cffi` or a container holds, or memory that compiled code has allocated;
- in a package, a new key or attribute, a slot, and a value that the hooks change too, such as a seed;
- one in Python's own library or NumPy, beyond the table of settings;
- the position of a file or generator;
- one to a global that differs in every process, if the job's code could not reach that global when its class was defined.

[Forking the caller, and replaying the script, were worse](../running-a-job-object.md).

**Test.** `tests/rank/test_run.py`. `tests/known_issues/test_run.py` has an extension module's setting; the rest of what remains has no test of its own.
