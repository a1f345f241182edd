# A target names other code than the user meant

Status: fixed

**Found by** an independent tester (a model). `client.submit(pkg.flow.Flow)` skipped `pkg/__init__.py`. Of two classes from one factory, the other ran. A job file's `flow:Flow` ran the current folder's `flow.py`.

**Cause.** A class became its file and its `__name__`, and a module its bare path. Only targets that end in `.py` were taken from the job file's folder.

**Fix.** A module keeps its dotted name, and is looked for beside the job file first. A class is found in its module by identity, and refused if it has no name there that a worker would have too.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/job/test_first_build.py`.
