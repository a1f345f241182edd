# A drain or a notice drops the fast copy of a job that waits for machines

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** A job lost one of its two machines, and waited for another. The survivor held its only copy, and was drained or preempted. The job began again at iteration 42, though `status` had shown 164 as `copied`.

**Cause.** Only an attempt replaces or saves a copy, and a job that waits has none. A release waits 45 s for that at most.

**Fix.** Such a job gets an attempt that only saves (`Keepers.saver_for`). Its one worker starts no rank: it reads the ranks from their keepers, one at a time, and stores them.
So it needs no free slot, and may run on a machine that drains or is full. The job goes on asking for machines meanwhile. The same happens when a waiting job is cancelled, reaches a limit,
is shut down or is given up. A copy gets three such attempts, of [an hour each](slow-save-of-a-copy-is-given-up.md).

Restoring the ranks on fewer workers than the job's least was rejected, since they may not fit in memory.

At first, machines that came during the upload waited for its end. A tester (a model) showed that this lost the copy if the store was full, or slower than the notice.
The job now gives up the upload, and restarts from its copy.

**Test.** The last four tests of `tests/sim/test_copies.py`, and
`tests/faults/test_fast_copies.py::test_a_job_that_waits_for_a_machine_saves_its_copy_before_the_last_holder_is_drained`.

**Cost.** It was not measured, beyond any figures above.
