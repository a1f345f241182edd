# Rights outlasted `unshare` and demotion, and hidden jobs were listed

Status: fixed

**Found by** two independent testers (models). A waiting `--files-from` job got files that were written after its owner's share had ended. A former operator put a new script into an old job, and it ran outside the wall.
`machines` showed a plain user the ids of everybody's jobs.

**Cause.** Each right was checked once, at the submission, and the view of machines had no caller.

**Fix.** The copy of another job's files checks the right of its owner as they are then, and cancels the job by name without it. `--from` checks again once its copy is made. The wall is decided for each attempt, from today's role and
[from whose work the job holds](../whose-work-a-job-holds.md). `machines` names only the jobs that the caller may see, and its totals still count all.

**Cost.** None in time. Links have version 12, since the wall now travels in a task's order.

**Test.** `tests/control/test_trust.py`, and `test_a_waiting_job_gets_no_files_once_its_owner_has_lost_the_right` in `tests/live/test_isolation.py`.
