# A lower cap cut claims or was ignored, and a shrink cost more cores than it asked to

Status: fixed

**Found by** an independent tester (a model), and the seeded simulation, whose check had been loosened to excuse the shrink.

| symptom | cause | fix |
| --- | --- | --- |
| `pool --max-machines 0` cut claims to 0.000001. | What a job wanted was clipped to the quota. | Never below what it has, or had before a rollback. |
| Three spares stayed under a cap of one. | Spares and headroom were subtracted from the idle cores whatever the quota. | Neither is kept beyond it. |
| A job had 2.47 cores, wanted 3.89 on fewer workers, and got 1.97. | The workers that stayed took over the claim only as far as their own machines had room. | They move to machines that have. If none has, the job keeps its workers and says why. |
| A sharing job that was pinned lower shrank before its whole cores existed. | Shrinks never waited. | It waits until the pool has them. |

The audit, the simulation's judge and the fuzzer now hold shrinks to `keeps-claim` too.

**Cost.** A shrink can wait for room. Simulated bills of `desk` and of 40 jobs of `fleet` did not change.

**A wrong turn.** We first placed a pinned job's workers only on cores that were whole already. That needed its neighbours to move into room
that it had not left, and it waited for ever.

**Test.** `tests/scheduler/test_quota.py`.
