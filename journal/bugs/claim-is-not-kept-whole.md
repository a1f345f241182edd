# A job gets less than its claim beside a greedy neighbour

Status: open

**Found by** an independent tester (a model), who [put back the old form of a test](../eased-tests.md).

**How it shows.** A job of two workers claims one core of two, and always has work. With a save due each second, it got 0.60 of a core in one run on busy cores, where the test demands 0.7.
Two more runs gave 0.76 and 0.80, and a quiet host [gave 0.80 to 0.84](../one-runtime.md). With no saves it got 0.84, twice.

**Cause.** A save holds the job's ranks, and the time is not made up afterwards. The part that is missing even with no saves has not been traced.

**No fix was tried.**

**Test.** `tests/known_issues/test_claims.py`. It demands the whole claim, since 0.7 passes or fails with the host's load.
