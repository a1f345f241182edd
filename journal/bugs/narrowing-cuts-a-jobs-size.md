# At the quota, a running job lost workers to another

Status: fixed

**Found by** an independent tester (a model)

**Cause.** Our own fix for [jobs that wait behind fractions of cores](h9-jobs-starve.md) divided a sharing job's claim among fewer workers.
The job kept its cores but not its size, which the fifth promise guarantees, and the audit failed. One job took its workers back a second
later.

**Fix.** That fix is undone. Workers are still moved to join fractions. The cost is that the wait is back among the known issues.

**Test.** `tests/scheduler/test_quota.py::test_no_job_loses_a_worker_for_one_that_waits_behind_fractions_of_cores`. The scheduler's rig
checked claims, and now checks sizes too, in every test.
Run later against the code that narrowed, both of its cases failed with "sharer's size was cut".
