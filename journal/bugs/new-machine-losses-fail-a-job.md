# Twelve machines lost during `setup` failed a sound job

Status: fixed

**Found by** an independent tester (a model).

**Cause.** Every attempt that a machine broke before its first iteration counted as one that could not start.

**Fix.** It counts only if an agent that is up says that it could not run a task.

**Test.** `tests/control/test_reach.py::test_machines_that_are_lost_before_the_first_iteration_never_fail_a_job`.

**Cost.** It was not measured, beyond any figures above.
