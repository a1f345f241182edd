# A test of resuming a failed program failed now and then

Status: fixed

**Found by** the project's own tests, on an overloaded host. The resumed program exited with 3 again.

**Cause.** The test's program holds a listener so that it cannot be saved once it has decided to fail. Python closes that as it shuts down, and the history showed a save in the round before the exit.
The job rightly resumed from there.

**Fix.** The program detaches the descriptor, which then stays open until the process has ended. No limit or assertion changed.

**Test.** `test_a_program_that_has_failed_resumes_from_its_last_checkpoint` in `tests/programs/test_failed_endings.py`.
