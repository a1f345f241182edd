# `down --erase` leaves copies of users' files, and does not say so

Status: fixed

**Found by** an independent tester (a model). With `stores.shared` outside the cluster's directory, 14 files stayed there, four of them with what a job had overwritten.

**Cause.** That folder was neither erased nor listed among the places that are left. Nor was a store member's own volume listed.

**Fix.** The deployment's own folder within `stores.shared` is removed, or named if this host does not have it. Members' volumes are named.

**Test.** The last test of `tests/cluster/test_erase.py`.
