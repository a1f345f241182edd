# Making jobs in several threads could crash the caller's Python

Status: fixed

**Found by** the fault campaign, whose own process once died of a segmentation fault in `libpython` while its clients called `ebbtide.run` from threads. We have no stack of that crash, so the cause below is the likely one, and not proved for it.
That was `--sharing` with seed 9341. Seed 9313 had ended with no message 7 s after its start, which is when all its clients' threads make their first jobs. Its code had the same two calls, so it was probably this too.
The campaign now prints a stack if it crashes.

**Cause.** Each call of a job's constructor recorded the state of C's `rand`. The only way to find that state is to swap in a spare buffer with `initstate`, and swap back with `setstate`.
If two threads overlapped, the second took the first one's spare for the true state, and put it back after Python had freed it. The next swap then wrote into Python's heap.

We first suspected the walk over the main thread's live frames. But the crash needs no call of `ebbtide.run` at all. These runs only made a trivial job again and again for 15 s, with release b21e84fa on Python 3.11.7:

| threads | crashed |
| --- | --- |
| 10 | 3 of 3 runs, each at another place in the interpreter |
| 10, with a lock round only those two calls | 0 of 3, in about 11,000 jobs each |
| 1 | 0 of 3 |

**Fix.** [Nothing is recorded any more](../run-takes-a-class.md): a constructor is the user's own code and no more. Ten threads then made 109 whole runs without a fault.

**Test.** `tests/rank/test_run.py`.
