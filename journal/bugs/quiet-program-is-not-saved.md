# A program that falls quiet is not saved

Status: open

**Found by** an independent tester (a model). A program that waited for input was never saved, so what it had printed never reached the pipe.

**Cause.** A quiet program gets no boundary for a periodic save.

**A fix that was undone.** Such a program was saved once. Another tester then showed that a hung program was billed without end, since the capture's own processor time counted as progress.
The hang also replaced both good checkpoints, so no rollback could have cured it. A fix must leave a hold's time out of the progress, and send a stall back to before the quiet save.

**Test.** `tests/known_issues/test_quiet_programs.py`.
