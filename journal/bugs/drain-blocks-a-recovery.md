# A drain kept a job from recovering, or bought an idle machine

Status: fixed

**Found by** an independent tester (a model)

**Cause.** At the cap, jobs cannot leave a drained machine, so it is neither released nor replaced. One that crashed there was not let back
on, and waited for its neighbours to end. And a job that must keep its workers was counted as needing room elsewhere, so a machine was
bought and kept for it.

**Fix.** If no machine can be added, a job may recover on a drained one, as a last resort. At the cap that holds only while other workers
stay there, since an empty one is replaced. Workers that cannot move are not counted as needing room, unless their machine is preempted.

**Test.** `test_at_the_cap_a_job_recovers_on_a_drained_machine_only_if_that_cannot_be_replaced` and
`test_no_machine_is_bought_for_a_job_that_cannot_leave_a_drained_one`, in `tests/scheduler/test_quota.py`. The rig there, which refused any
new worker on a draining machine, now allows this one case.

**Cost.** It was not measured, beyond any figures above.
