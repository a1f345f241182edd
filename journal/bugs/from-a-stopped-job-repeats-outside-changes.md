# `--from` a job that was stopped past its last save repeated its outside changes

Status: fixed

**Found by** an independent tester (a model). After `cancel`, `down --now`, or `down` in a long step, the new job completed with 234 rows of 200 in an outside file.

**Cause.** The other job was taken to have run beyond its checkpoint only if its count of iterations was higher. But a suspension sets that count back, and a step that is cut short never raises it.

**Fix.** A job is taken to have run on, unless it has completed or its coordinator reported that the stop held its ranks at that checkpoint (`JobRecord.stood_at`). The new job then finds the changed files stale, as after a failed job.
The same tester then showed two gaps. A file that was stale already now stays so for the new job, and `--accept-loss` forgets that a job stood still if it may have been resumed since.

**Cost.** Earlier releases did not record this. So a job that starts from one that they stopped also stops by name over an outside file that the user has edited since.

**Test.** `tests/data/test_outside_files_of_another_job.py`, and the last test of `tests/directory/test_unnoted.py`.
