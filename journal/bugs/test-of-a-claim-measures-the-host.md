# The test of a claim failed on a busy host

Status: fixed

**Found by** CI. In two cases in a row the job had 0.60 and 0.58 of a core, where the test demands 0.7.

**Cause.** The test divides by the time on the clock, so it blames the neighbour for time in which the host runs neither job. On two processors:

| beside the test | the job had | its neighbour had |
| --- | --- | --- |
| nothing | 0.88 to 0.92 | 0.94 to 0.96 |
| four writers that sync | 0.84 | 0.92 to 0.94 |
| 1 to 8 busy loops in one session | 0.72 to 0.88 | 0.90 to 0.96 |
| 10, 20 and 30 busy loops, each in its own session, as other tests' workers are | 0.41, 0.41 and 0.26 | 0.38, 0.35 and 0.29 |

In the last row the neighbour gets no more than the job, and no order of turns could pass. What loaded CI's host at that moment is not known.

**Fix.** The four cases keep their workload and their bound, and run after the other tests. A second test runs among the others, and demands the same part, 0.7 in 2, of what the two jobs had.
The shortfall in the first row is [an open bug](claim-is-not-kept-whole.md).

A like test in `tests/launcher/test_machine.py`, of a neighbour that never ends its step, failed once with over 200 runnable processes on 32 cores: 0.91 of the job's CPU time, where it allows 0.8.
The cause is probably the same. It too keeps its workload and bound, and now runs after the others.

**Test.** `tests/cores/test_shared_machine.py`. The new test fails if eligibility is ignored.
