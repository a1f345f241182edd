# After a rollback a program got an edit earlier in its run, and could lose it

Status: open

**Found by** an independent tester (a model). A program cleared an old `STOP` file as it started. `put --wait` reported a new one as taken, and a worker was killed before the next save.
The restored program got the edit before its own `rm`, and ran to its end, while `status` said that the edit was taken.

**Cause.** A program's rounds are wall time, so no later attempt can find the point at which it took an edit. It therefore takes all edits when it is restored, up to a whole interval of saves too soon.

**Fix.** The job does not go back past that point. The hold that takes a program's edit also saves it, in the store, since a fast copy can be lost. The edit is shown as `saving`, and as `taken` only once that save is recorded.
The need is worked out from the edits' boundaries and the last save, so it outlasts a refused capture and a change of coordinator.
A quiet program is saved too, though it may have hung, or `put --wait` could never end. Ranks that all wait in MPI are not, so that a resume still goes back to before a deadlock.
A job that cannot be saved still gets its edit at once, which is shown as `unsaved`, with what that means.

**What remains.** A crash between the `put` and that save, which is about two seconds and one upload. The edit then comes when the program is restored. `status` says that it came early, and `put --wait` says so and exits with 1.
No save can hold a moment that has passed. Holding the edit back until the program has run as long again [is a guess](../steering-by-edits.md), and a faster repeat would end without it.

**Cost.** Each edit of a running program costs a checkpoint, and edits that come during one share the next. `put --wait` waits for it. For two small ranks it took 1.6, 1.8 and 2.8 s, against 1.5, 1.7 and 1.7, at a load of 53 on 32 cores. A large job waits for its whole upload.

**Test.** `test_no_rollback_takes_a_program_back_past_an_edit_that_was_shown_as_taken` in `tests/live/test_put.py`, with others there, in `tests/runtime/test_edits.py` and in `tests/control/test_edits.py`. The remainder is `tests/known_issues/test_early_edit.py`.
