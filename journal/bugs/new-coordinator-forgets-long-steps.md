# With no controller, a job with long steps lost its machines after a resume

Status: fixed

**Found by** an independent tester (a model)

**Cause.** Only the coordinator knew how long the job's steps and silences were. To a new one, after a resume, a rollback or a move, the
first long step looked like a hang.

**Fix.** Those times travel with the performance model, in checkpoints and to a successor.

**Test.** `tests/runtime/test_recovery.py::test_a_new_coordinator_knows_that_the_jobs_steps_are_long`.
