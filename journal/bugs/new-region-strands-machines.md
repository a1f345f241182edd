# A change of region stranded running machines

Status: partly fixed

**Found by** an independent tester (a model), on a local EC2. `up` took a new `cloud.ec2.region` while the cluster held machines, which
the controller, the reaper and `down` could then not end.

**Cause.** Each of them asks only the region in its settings.

**Fix.** `up` and `configure` ask the old region first, and refuse if it lists a machine. Fixing the key for good would have made a user erase
the cluster's results to correct a typing error. For the same reason, a region that cannot be asked does not hold up the change.

**Test.** `tests/cloud/test_leaks.py::test_a_cluster_cannot_leave_a_region_that_has_its_machines`.

**Still open.** If the old region does not answer at that moment, the change is taken in silence, and its machines are stranded as before. `tests/known_issues/test_remainders.py` shows it.
