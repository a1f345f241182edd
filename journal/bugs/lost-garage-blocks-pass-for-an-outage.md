# An object whose data no Garage node had passed for an outage for ever

Status: fixed

**Found by** an independent tester (a model), who emptied all three folders of blocks and accepted the loss. A resumed job kept its machine, and neither went back nor failed.

**Cause.** Garage still lists such an object, and fails each read of it.

**Fix.** When a read fails, the proxy asks all three launchers for the object's blocks, and calls the object missing if none has one of them.

**Test.** `test_a_block_that_no_node_has_costs_only_its_own_copy_of_one_object`.
