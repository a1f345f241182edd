# Jobs starved at the quota

Status: partly fixed

**Found by** an independent tester (a model); the journal admitted the wait behind fractions.

| a job waited | cause | fix |
| --- | --- | --- |
| for a younger job to end, after a pause of 0.5 s | In a back-off it stated no demand, so its quota went to others. | It states one that wants no machine and keeps its quota. |
| beside its barred machine, after `resume` | Only a recovery could use that machine when no other could be bought. | So can a start, a move off a draining machine, and the growth of a job that is there already. |
| to return to its fixed size, behind a pin | A pin was owed its cores from when it was asked for. Admission ignored pins. | A pin gets only unreserved quota, whole or not at all, and then reserves it. |
| though enough cores were free, in fractions | Only the balancer joined them, and it spares jobs without slack and keeps jobs spread. | Where no machine can be added, `place_gaps.py` moves whichever workers it takes. |

**Still open.** A job that has grown to the whole quota keeps a new one waiting, and so do free fractions that are too small for any worker.
No job should starve, and Ebbtide promises that a job keeps its size when capacity runs out. Here both cannot hold, and the promise wins:
the wait ends when a job shrinks or ends, the waiting job gets the first cores that come free, and its status names the job that holds them.

| option | why not |
| --- | --- |
| Take lent cores back. | It breaks the fifth promise. |
| Let the grown job keep its workers, and share its lent cores. | It is a shrink in all but name, and can make that job late. |
| Never lend the last part of the quota. | A job larger than that part still waits. Lending nothing would end growth. |
| Start the waiting job on the fractions. | Its time would run while it had half of its cores, so it would be late. |
| Divide a running job's claim among fewer workers. | We built this, and [took it out again](narrowing-cuts-a-jobs-size.md). |
| Let moved workers overbook a machine by 5%. | It halved the waits below, but in one pool of 750 the jobs kept moving. |

In 150 random pools of each size, whose fixed sizes filled the quota, the last job waited behind fractions this often:

| cores of a machine | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| pools | 33 | 23 | 8 | 1 | 0 |

For the 14 such pools among the tests, an integer program tried every placement that keeps each job's size and claim. Six have none, and six
have one only with machines overbooked by up to 5%. Two have one that the allocator misses. We then ran a second integer program, in which
each moved worker must fit before any other has left, as in a real pass. It places one of the two. The other needs a plan that spans several
rounds of moves. A solver in the controller's pass would thus help one pool in 110, so it was left out.

Since claims went, a sharing job's room is no guarantee. So where no machine can be added, the workers that make way may now squeeze their new neighbours to three
quarters of their room. No job loses a worker. Of the 110 pools among the tests, 10 waited without that, and 2 do with it.

**Cost.** Machines that come free are kept idle for a pin that waits for lent cores, as they are for a new job.

**A test was wrong.** `test_slots_gather_for_the_job_with_least_slack` had a pin keep another job below its fixed size, which is the bug.
The pinned job now has the fixed size that it asks for, and a second test has a pin above its fixed size. That one at first
allowed a boot more than the old test's 10 s, since no machine was kept for the pin. It now allows 10 s.

**Tests.** `tests/scheduler/test_quota.py`, `tests/control/test_pool_limits.py`, and for the open parts `tests/known_issues/test_pool.py`.

**Also open.** At the quota a job that shares cores can be squeezed to three quarters of its room, or to a hundredth of a machine in idle time, since [it has no claim](claim-is-not-kept-whole.md).
With `admit_by_load`, [a second job can wait for minutes](../a-second-new-user.md). And in one simulation of 116 jobs with no shortage, an independent tester (a model) saw 20 start over 105 s after their submission; the cause was not traced.
The squeeze, and a second job as large as the host, are expected to fail in `tests/known_issues/test_pool.py`. The share in idle time needs a measurement, and the late starts a long simulation, so they have no test.
