# One Garage node without its blocks made every `up` fail

Status: fixed

**Found by** an independent tester (a model). No data was lost.

**Cause.** Garage refuses to start without the marker among its blocks. The launcher rebuilt such a node only once both others were
up to date, which needs all three.

**Fix.** A disk without the expected marker counts as empty, so one is filled again and two wait. Its tables are kept.

**Test.** `test_a_node_that_has_lost_only_its_blocks_is_filled_again`.
