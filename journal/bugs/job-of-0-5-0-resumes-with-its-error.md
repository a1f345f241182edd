# A job that 0.5.0 saved with one of its own errors resumes with it

Status: open

**Found by** [resuming the corpus from checkpoints of 0.5.0](../corpus.md#checkpoints-of-050). Six of 284 jobs went on to another answer than a whole run's, with no warning.

**Cause.** Under one of its silent known issues, such as a counter inside an installed package, 0.5.0 had already computed wrongly, or saved no trace of the variable.
The checkpoint looks like that of a sound job.

**No fix was tried.** Repeating every job of 0.5.0 from `setup` would be right, but would throw away the saved work of sound jobs, which were 54 in that trial.
The changelog says to submit such a job anew.

**Test.** `tests/known_issues/test_older_errors.py` resumes blocks that 0.5.0 itself saved.
