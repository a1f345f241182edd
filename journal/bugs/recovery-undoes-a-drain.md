# A job restarted on a drained machine whose replacement was booting

Status: fixed

**Found by** an independent tester (a model)

**Cause.** Our own fix for [a drain that blocked a recovery](drain-blocks-a-recovery.md) asked only whether the pool was at its cap, to which the
booting machine had brought it. A job that cannot move then kept the drain from ever ending.

**Fix.** A drained machine is used only while none is booting.

**Test.** `tests/scheduler/test_quota.py::test_a_job_does_not_recover_on_a_drained_machine_whose_replacement_is_booting`.

**Cost.** It was not measured, beyond any figures above.
