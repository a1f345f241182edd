# A change of region stranded running machines

Status: fixed

**Found by** an independent tester (a model), on a local EC2. `up` took a new `cloud.ec2.region` while the cluster held machines, which
the controller, the reaper and `down` could then not end.

**Cause.** Each of them asks only the region in its settings.

**Fix.** `up` and `configure` ask the old region first, and refuse if it lists a machine. Fixing the key for good would have made a user erase
the cluster's results to correct a typing error. A region that could not be asked at first let the change pass, which stranded
its machines as before. That is refused too.

A typing error then took an edit of `deployment.json`. Now the new region is asked which regions the account has, and the old one may be left if it is none of those, nor one of another partition.
A region that the account has disabled counts as none, since no request can end a machine there. Slurm has no such list, so a mistyped `conf` still takes that edit.

**Test.** `tests/cloud/test_leaks.py::test_a_cluster_cannot_leave_a_region_that_has_its_machines`, and the test after it.

**Cost.** It was not measured, beyond any figures above.
