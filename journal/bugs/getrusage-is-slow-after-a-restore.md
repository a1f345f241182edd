# A restored rank that polls `getrusage` runs many times slower

Status: fixed

**Found by** its author (a model), while fixing [the same fault of `clock`](../rounds-of-a-program.md#a-moved-program-that-the-policy-would-not-shrink).

**Cause.** A new process's CPU time starts at zero, so the tracer stopped each such call to add the earlier time. A process that polled its CPU clock was given code
in the vDSO that added it. But `getrusage` does not pass through the vDSO, and each thread's clock has a past of its own.

**Fix.** Both are now [diverted to the stub](../cpu-time-after-a-move.md), which looks the earlier time up by the caller's id.

**Test.** `tests/snapshot/test_cpu_clock.py`. It counts stops, since times are unsteady.
