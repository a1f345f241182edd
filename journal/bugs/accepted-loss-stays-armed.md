# A Garage node that had once accepted a loss accepted every later one

Status: fixed

**Found by** an independent tester (a model). Long after `--accept-loss` had been given to one node, the two others came back with their disks not mounted, and refilled from it with no question.

**Cause.** The option was cleared only when that node's server exited, and its launcher reported it to the others until then.

**Fix.** It is cleared once every node has had its tables pushed. Each node asks the others to look before it says that it serves, so this has happened by the time the store is ready.

**Test.** `test_volumes_that_are_mounted_late_are_waited_for_and_a_loss_can_be_accepted` in `tests/store/test_garage_nodes.py`.
