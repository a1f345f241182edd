# Tests walked folders that were being deleted

Status: fixed

**Found by** an independent tester (a model), as a `FileNotFoundError` in a full run.

**Cause.** `Path.rglob` fails if a folder goes while it walks. Another test let the system choose a port and then let it go, so
that a parallel test could take it.

**Fix.** Tests search live folders with `tests/conftest.py: found_under`, and draw ports from their own range.

**Found again** by a later run of the whole suite. The first fix looked only for `rglob`, but `Path.glob` fails in the same
way if a wildcard stands for a folder. Those calls now use `globbed`, with the same patterns and assertions.
