# A job that 0.5.0 saved with one of its own errors resumes with it

Status: open

**Found by** [resuming the corpus from checkpoints of 0.5.0](../corpus.md#checkpoints-of-050). Six of 284 jobs went on to another answer than a whole run's, with no warning.

**Cause.** Under one of its silent known issues, such as a counter inside an installed package, 0.5.0 had already computed wrongly, or saved no trace of the variable.
The checkpoint looks like that of a sound job.

**The rule.** No job goes on from a checkpoint of 0.5.0. It repeats from `setup`, as one of 0.4.0 does, and its log says why. Another job starts from it only with `--variables new`.
Its states, output and files can still be fetched. The reader of 0.5.0's pickles, 180 lines, is gone.

**Cost.** Sound jobs lose their saved work too: 54 of the 284 in that trial had gone on rightly. Nothing tells them from the six. A user who knows that the states are enough keeps the work with `--from JOB --variables new`.

**Test.** `tests/upgrade/test_stored_blocks.py` has blocks that 0.5.0 itself saved, and `tests/upgrade/test_stored_habits.py` a whole cluster.

**Open again.** An independent tester (a model) noted that the rule discards sound jobs' saved work, and we reproduced it. To leave such a job suspended, until its owner chooses between `setup` and `--from`, would keep it. That was not built. The expected failure is in `tests/known_issues/test_lost_work.py`.
