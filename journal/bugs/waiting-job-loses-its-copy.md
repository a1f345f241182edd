# A drain or a notice drops the fast copy of a job that waits for machines

Status: open

**Found by** an independent tester (a model).

**How it shows.** A job lost one of its two machines, and waited for another. The survivor held its only copy, and was drained or preempted. The job began again at iteration 42, though `status` had shown 164 as `copied`.

**Cause.** Only an attempt replaces or saves a copy, and a job that waits has none. A release waits 45 s for that at most.

**What a fix needs.** An attempt that only saves, with one worker, on the machine that is going. The allocator places nothing on such a machine, and grants no fewer workers than the job's least.
No fix has been tried.

**Test.** `tests/known_issues/test_fast_copies.py`.
