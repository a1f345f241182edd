# A rank that an earlier release saved can miss a short append or a refused `mprotect`

Status: open

**Found by** the authors of the fixes for [short writes](short-write-passes-for-whole.md) and for [calls that fail only in a rank](crossing-calls-fail-in-silence.md).

**Cause.** Such a rank keeps its old library, whose appends pass the tracer and return a short count unheard. A later write or a save that meets the full disk still stops the job.
Its image also does not say whether it has a shared map of an input, so `mprotect` does not stop at the tracer, and fails with EACCES. A program that looks at neither result can complete with a file cut short, or go on without its change.

**What is left to try.** Give no leases to a rank with an older image, and stop its every `mprotect`. Both would slow it for the rest of its run. Neither was built.

**Test.** The last of `tests/known_issues/test_like_one_host.py`, for `mprotect`. `tests/known_issues/test_older_appends.py` shows the short append with 0.6.0's library in a new rank, so a fix that goes by the image must give that test an older image too.
