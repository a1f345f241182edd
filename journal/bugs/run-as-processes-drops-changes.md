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

What cannot be read is [refused if both the caller and the job touch it](../running-a-job-object.md#refusing-what-cannot-be-read). That covers extension modules, system libraries, `cffi`,
packages' seeds and registries, and the positions of files and generators.

**What remains.** The caller's use is found from the names in its code. So these changes are dropped, unless a comparison of values shows them:

- one by code that the caller never names: a test's fixture, a callback, a file given to `exec`, or a name that is computed;
- a setting of a known package that its row in the table lacks, and a patch to Python or NumPy by `setattr`, `mock` or a local name;
- one to a global that differs in every process, if the job's code could not reach that global when its class was defined.

A prototype counted the running test's fixtures as the caller's code. Two tests whose fixtures made a setting were then refused by name, in place of a wrong answer.
But so was a right test, whose fixture only read from the job's compiled module. That would spread [another bug](run-refuses-a-right-script.md) to tests that pass today, so it was not kept.

[Forking the caller, and replaying the script, were worse](../running-a-job-object.md).

**Test.** `tests/rank/test_run.py` and `tests/rank/test_run_unreadable.py`. `tests/known_issues/test_run.py` has a fixture's setting; the rest of what remains has no test of its own.
