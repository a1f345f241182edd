# A restored rank that polls `getrusage` runs many times slower

Status: open

**Found by** its author (a model), while fixing [the same fault of `clock`](../rounds-of-a-program.md#a-moved-program-that-the-policy-would-not-shrink).

**Cause.** A new process's CPU time starts at zero, so the tracer stops each such call to add the earlier time. A process that polls its CPU clock is given code
in the vDSO that adds it. But `getrusage` does not pass through the vDSO, and each thread's clock has a past of its own. No fix was tried.

**Test.** `tests/known_issues/test_moving_ranks.py`. It counts stops, since times are unsteady. A thread's CPU clock has no test of its own.
