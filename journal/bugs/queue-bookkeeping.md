# The queue's bookkeeping missed stops, resumes and deletions

Status: open

**Found by** independent testers (models). A job that waited to grow left its owner's fair share. A backfilled job could not grow after the job that it passed had gone. `resume A B` refused B. A job could not be resumed once a success that it awaited was deleted. Cancelled jobs counted as waiting. A repeated submission dropped `--after`. A resumed job's start was left out of its time. `retain_s` counted time in which no controller served.

**Cause.** Each count was updated by the usual event alone.

**Test.** `tests/known_issues/test_turns.py`
