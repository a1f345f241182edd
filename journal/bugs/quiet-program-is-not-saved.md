# A program that falls quiet is not saved

Status: partly fixed

**Found by** an independent tester (a model). A program that waited for input was never saved, so what it had printed never reached the pipe.

**Cause.** A quiet program got no boundary for a periodic save.

**A fix that was undone.** Any quiet program was saved once. Another tester then showed that a hung program was billed without end, since the capture's own processor time counted as progress.
The hang also replaced both good checkpoints, so no rollback could have cured it.

**Fix.** A program is saved once if it is known to wait: a thread is in a call that only more standard input can end. A hold of quiet ranks no longer counts as their progress.

**Cost.** It was not measured.

**Still open.** A program that sleeps, or waits for anything else, cannot be told from one that hangs. Its last output comes only once it goes on. Saving it too would need a stall to go back to before that save.
But a save lets its output out, which going back would print again. So a job can have either that output or the cure of its hang, and we keep the cure.

**Test.** `test_a_program_that_waits_for_input_is_saved_once_though_the_hold_takes_processor_time`. What is open is in `tests/known_issues/test_quiet_programs.py`.
