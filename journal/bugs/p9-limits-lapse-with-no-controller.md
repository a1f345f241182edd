# Limits on time and cost lapsed while no controller ran

Status: partly fixed

**Found by** reading: the manual admitted it. A job that diverged kept its machines for the whole outage.

**Cause.** Only the controller checked the limits, and any job that iterates renews its machines' leases.

**Fix.** The directive says at which point of its own clock the attempt reaches a limit. If no controller is heard by then, the coordinator
orders a checkpoint and stops renewing leases. The next leader adopts the checkpoint, and suspends the job. Halting the iterations instead
would have needed a new state in the coordinator, and frees no machine sooner.

**Test.** `tests/sim/test_scenarios.py::test_with_no_controller_a_job_keeps_its_machines_only_until_its_limit`.

**Left.** The job runs on for the 90 s of the lease, and for as long as other jobs keep all of its machines on.

No fix of what is left was tried. `tests/known_issues/test_controller.py` shows it.
