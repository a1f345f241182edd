# An unmounted store passed for a new one

Status: fixed

**Found by** an independent tester (a model). Jobs that were confirmed meanwhile vanished when the volume came back.

**Cause.** A leader made a database in any empty `records/`. Garage's launcher founded a store on any three empty disks.

**Fix.** The first database is made with the cluster, and an empty folder is refused by name. Garage remembers outside its disk that
it has served, and waits if two disks are empty. At first an empty node that heard no other went ahead, which its test showed under
load; it now waits too. Another cluster's records, and an etcd that has lost everything, are refused too.
`serve NAME --accept-loss` now also works for a controller. See [store marks](../store-marks.md).

**Test.** `tests/cluster/test_own_stores.py`, `test_volumes_that_are_mounted_late_are_waited_for_and_a_loss_can_be_accepted`, and
`test_a_cluster_that_was_configured_and_never_started_gets_its_records`.

**Later.** An emptied etcd was still believed if its launchers' folders were new as well, and the checkpoint store was down at that moment. Now no
controller leads on an empty etcd until the checkpoint store has answered. So a new cluster with a wrong bucket key fails at `up`, and names the cause.
