# `ebbtide.run` could take `import` away from the calling process

Status: fixed

**Found by** the fault campaign, in two runs of four: every `import` in every thread of the client failed with "`__import__` not found".

**Cause.** A process's first run wraps `__import__` and `open`. If a job's constructor was running meanwhile, in any thread, that counted as
the constructor's doing, and was undone before the constructor was repeated. The real `__import__` had been passed over as bookkeeping, so
undoing deleted the name. Undoing also went round the watch on builtins, so the caller never got back any builtin that it had touched.

**Fix.** The two wrappers are no effects of a constructor, and every builtin that is undone for a block is swapped, as one that a block sets is.

**Test.** `tests/ranks/test_first_run.py`.
