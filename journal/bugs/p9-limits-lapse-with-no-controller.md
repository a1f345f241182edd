# Limits on time and cost lapsed while no controller ran

Status: fixed

**Found by** reading: the manual admitted it. A job that diverged kept its machines for the whole outage.

**Cause.** Only the controller checked the limits, and any job that iterates renews its machines' leases.

**Fix.** The directive says at which point of its own clock the attempt reaches a limit. If no controller is heard by then, the coordinator
orders a checkpoint and stops renewing leases. The next leader adopts the checkpoint, and suspends the job. Halting the iterations instead
would have needed a new state in the coordinator, and frees no machine sooner.

**Test.** `tests/sim/test_scenarios.py::test_with_no_controller_a_job_keeps_its_machines_only_until_its_limit`.

**Later.** The job still ran on for the 90 s of the lease, and for as long as other jobs kept its machines on. The coordinator has since learned to hold a job for a
suspension, so it now holds it at the limit too. A message that ends a lease early would have had to reach every agent, and count the other jobs there. Instead the job
stops renewing leases about 70 s before its limit, so that they run out once it has saved (`runtime/coordinator/limit.py`). In the test, with a limit of 60 s and the controller
lost at 10 s, the machines are off by 110 s, where they were still on at 135 s.
