# A machine whose boot had failed was billed for a third minute

Status: fixed

**Found by** an independent tester (a model)

**Cause.** Our own fix for [late tags](p9-lag-ends-a-healthy-machine.md) left failed boots to the leader, which ends them at 117 s. If it
died just before, the reaper waited 15 s more for a standby.

**Fix.** The reaper leaves nothing to the leader. It ends every unmarked machine at 105 s, except those that a leader has said came up. A
shorter wait for the standby would only have narrowed the gap.

**Test.** `tests/cloud/test_reaper.py::test_no_failed_boot_is_left_to_a_leader`.

**Cost.** It was not measured, beyond any figures above.
