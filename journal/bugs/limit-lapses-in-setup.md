# A limit on time or cost lapsed if the controller was lost during `setup`

Status: fixed

**Found by** an independent tester (a model)

**Cause.** The directive gave the limit on the attempt's clock, which starts with the first iteration. Until the controller had heard of
that, it gave none.

**Fix.** Until then, the limit is counted from the coordinator's start.

**Test.** `tests/sim/test_scenarios.py::test_a_limit_holds_though_every_controller_is_lost_before_the_first_iteration`.
