# `--accept-loss` trusted what a job was at an earlier stop

Status: fixed

**Found by** an independent tester (a model). A job that was suspended before its first save, or cancelled, was resumed and saved 150 iterations. It came back as it had been at that stop,
with no warning, and `resume` began it again. A suspended job whose `--after` had been met was cancelled.

**Cause.** A stored job counted as out of date only if it was suspended and its checkpoint was gone. And a suspended job was not stored again when a dependency was met.

**Fix.** A stored job is out of date if the store has states of a later attempt, and none that it names. It is then named, as a running job is. A job is stored again when its dependencies change.

**Test.** `test_a_job_that_has_saved_since_it_was_stopped_with_nothing_is_named_and_not_begun_again` and the next, in `tests/control/test_lost_catalogue.py`.

**Cost.** It was not measured, beyond any figures above.
