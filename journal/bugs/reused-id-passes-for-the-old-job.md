# A job whose id had been used before passed for the earlier one

Status: fixed

**Found by** an independent tester (a model), who ran one script twice with the same `--submission-id`s and deleted its jobs in between. A cancelled follower could be resumed though the job before it had failed,
and completed with that job's half-written files. If the failed job had no checkpoint, every leader died of an `IndexError`, for good. And `put` and `scale` were confirmed, by their repeated request ids, for a new job that never got them.

**Cause.** An id comes from the submission's key, and so recurs. The record of an awaited job's fate outlasts the job, and had only that id. A reset was meant to cover this, but ran only for ids that were still awaited.
The copy of a job's files took its last checkpoint without asking whether it had completed, and any error in that task ended the leader's term. A repeated request got the deleted job's answer, whatever its name meant by then.

**Fix.**

- `awaits` and the fates hold full ids. We first meant to keep the plain ids, with a map to full ones beside them. Changing the list itself leaves no way to look a job up without its incarnation.
- A record of 0.6.0 has plain ids. Such a name means only a job that was submitted before the one that waits, and such a fate counts only if it is later than that job's submission.
- Files are copied only from a completed job. Any other error in the copy cancels the job that waits, with the cause, and never ends a term.
- A repeat whose job has been deleted gets 409 if its id or name has since come to mean a newer job. A late copy of the old request and a second run of the script look alike, so neither confirming nor carrying it out is safe.

**Cost.** A repeat of that kind used to be answered, and now needs a new key.

**Test.** `tests/control/test_first_files.py`, the last test of `tests/control/test_dependencies.py`, and `test_a_script_that_is_run_again_has_no_request_confirmed_for_its_new_job` in `tests/control/test_requests.py`.
