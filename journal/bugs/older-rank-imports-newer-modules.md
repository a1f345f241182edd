# After an upgrade, a suspended rank failed at its first use of another part of Ebbtide

Status: fixed

**Found by** the upgrade tests, before any release had it.

**Cause.** A rank's image holds the modules that it has imported, and it imports any others from the new install. So a new module runs against old ones.
The old `Job` imports `job/copying/recording.py` when a hook defines or constructs a job, and that had been deleted. The new client needed names that the old `job/spec.py` lacks, so even `from ebbtide import *` failed.

**Fix.** The deleted module stays as two empty functions. The helpers for hooks, such as `Graph` and `Sweep`, work in the mixture, and the tests use them. `ebbtide.Client` and `ebbtide.run` can be named, and say at their call that the job must be submitted again with `--from`.

| option | why it lost |
| --- | --- |
| Load the client with a fresh set of modules | It imports more within its methods, and would meet the old ones again. To replace those for good would give the rank two `Job` classes. |
| Import all of Ebbtide in each rank from the start | It cannot help the ranks that are already saved. For later ones it costs the HTTP client's memory in every image. |

**Test.** `tests/upgrade/test_saved_ranks.py`, with `saved/late_imports.py`.
