# A checkpoint ran a Python job's own code, and copied its views whole

Status: fixed

**Found by** an independent tester (a model). A list's subclass on `self` shuffled in `__iter__`, and a plain loop, `ebbtide.run` and a cluster gave three answers. Sliding windows over 32 MB failed a job that asked for 2.84 TiB,
and a map of 256 MiB took 809 MiB in each block.

**Cause.** The fingerprints for `--from`, `once` and `shared` asked `pickle`'s protocol unless the user had written one of three hooks. That protocol also calls `__iter__`, `items`, `__getnewargs__` and `__getattr__`. Arrays were flattened or pickled.
Reading also showed that a fingerprint loaded lazy modules, called any method named `cache_info`, and made Python repeat warnings that it had shown.

**Fix.** See [looking without acting](../looking-without-acting.md), which has the cost.

**Test.** `tests/job/test_fingerprints.py` tries 15 hooks on each of 11 base classes, and bounds the memory for views and long values.
