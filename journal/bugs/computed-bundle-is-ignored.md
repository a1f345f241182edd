# `BUNDLE` is ignored unless it is a bare list of literals

Status: fixed

**Found by** an independent tester (a model). With an annotation, an f-string or `+=`, a job that globbed its files gave 0 for 42.

**Cause.** `BUNDLE` was read only from the source, and whatever was no literal was dropped.

**Fix.** Its value is taken from each module that the build has loaded. A computed list in a module that is imported only later is refused.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/job/test_first_build.py`.
