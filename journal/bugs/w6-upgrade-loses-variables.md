# After an upgrade from 0.3.0, a resumed job's variables went back to their first values

Status: partly fixed

**Found by** an independent tester (a model). A job with a clock on `self` completed with 23712.5 for 40100.0.

**Cause.** Checkpoints of 0.3.0 hold no variables, and a block without them was taken to have those of its build.

**Fix.** A job that 0.3.0 failed for hidden state is resumed from `setup`. For any other such checkpoint, `job/ranks/older_releases.py` looks for
assignments to variables in the source that the hooks lead to, and every later save looks for a variable that has changed. Either counts as
a [lost variable](../replays.md). Memos and the cache are exempt, as 0.3.0 allowed them. A job that keeps all in its state resumes as before.

**Cost.** A job that only reuses a work array on `self`, or seeds a global generator, starts again too. It resumed under 0.4.0.
`tests/known_issues/test_variables.py` shows it.

**Test.** `test_a_checkpoint_without_variables_is_a_loss_only_for_a_job_that_changes_some` in `tests/ranks/test_inheriting.py`, and the last test of
`tests/control/test_replays.py`.

**Left.** A variable that changed before the checkpoint inside a function that it was passed to, and never changes again, is not seen. The
checkpoint has no trace of it, so only starting every old job again would be sound. `tests/known_issues/test_variables.py` shows it.
