# A job's `kill 0` powered off each machine that it was given

Status: fixed

**Found by** an independent tester (a model), with a shell's `trap 'kill 0' EXIT` in a step.

**Cause.** All tasks were in the agent's process group.

**Fix.** Each task has a group of its own, with its own end of the pipe that kills it when the agent dies. The simulated cloud pauses
a machine by its session. The job now ends only its own worker, and fails by name in the end.

**Test.** `tests/agent/test_processes.py::test_a_job_that_signals_its_process_group_ends_only_its_own_worker`.

**Cost.** It was not measured, beyond any figures above.
