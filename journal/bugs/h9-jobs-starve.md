# Jobs starved at the quota

Status: partly fixed

**Found by** an independent tester (a model); the journal admitted the wait behind fractions.

| a job waited | cause | fix |
| --- | --- | --- |
| for a younger job to end, after a pause of 0.5 s | In a back-off it stated no demand, so its quota went to others. | It states one that wants no machine and keeps its quota. |
| beside its barred machine, after `resume` | Only a recovery could use that machine when no other could be bought. | So can a start, a move off a draining machine, and the growth of a job that is there already. |
| to return to its fixed size, behind a pin | A pin was owed its cores from when it was asked for. Admission ignored pins. | A pin gets only unreserved quota, whole or not at all, and then reserves it. |
| though enough cores were free, in fractions | Only the balancer joined them, and it spares jobs without slack and keeps jobs spread. | Where no machine can be added, `place_gaps.py` moves whichever workers it takes. |
| though enough cores were free, in fractions too small for any worker | Only whole workers were moved. In random pools whose fixed sizes fill the quota, the last job never started in 73 of 600. | Jobs that share are narrowed, with their claims kept, and are not widened meanwhile. Now 2 of 2,500 fail. Letting a job that shares narrow others in order to widen made two take turns for ever. |

**Still open.** A job that has grown to the whole quota keeps a new one waiting. Taking cores back would break the fifth promise, and never
lending them would end growth. The waiting job gets the first cores that come free, and its status now names the job that holds them.
Fractions also stay apart if no job can be narrowed unless another moves at the same instant.

**Cost.** Machines that come free are kept idle for a pin that waits for lent cores, as they are for a new job.

**A test was wrong.** `test_slots_gather_for_the_job_with_least_slack` had a pin keep another job below its fixed size, which is the bug.
The pinned job now has the fixed size that it asks for, and a second test has a pin above its fixed size. That one at first
allowed a boot more than the old test's 10 s, since no machine was kept for the pin. It now allows 10 s.

**Tests.** `tests/scheduler/test_quota.py`, `tests/control/test_pool_limits.py`, and for the open parts `tests/known_issues/test_pool.py`.
