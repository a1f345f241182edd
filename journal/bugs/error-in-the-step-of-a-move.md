# A block's error in the step of a move cost a rollback

Status: fixed

**Found by** the test suite, on a busy host. `check` reported "task 7 has not said whether another rank's file explains this" before the block's own error.

**Cause.** Before it fails a job, the coordinator asks for every rank's notes on its files. The notes move with a rank, and ranks that stay may already run. A worker that still awaited a rank answered at once that it did not know.

**Fix.** A worker answers, and reports a block's error, only once no rank is on its way to or from it. A crash or a failed restore ends that wait.

**Test.** `tests/directory/test_coordinating.py::test_an_error_in_the_step_of_a_move_fails_the_job_at_once_with_its_own_cause`.
