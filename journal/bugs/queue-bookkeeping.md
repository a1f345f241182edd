# The queue's bookkeeping missed stops, resumes and deletions

Status: fixed

**Found by** independent testers (models). A job that waited to grow left its owner's fair share. A backfilled job could not grow after the job that it passed had gone. `resume A B` refused B. A job could not be resumed once a success that it awaited was deleted. Cancelled jobs counted as waiting. A repeated submission dropped `--after`. A resumed job's start was left out of its time. `retain_s` counted time in which no controller served.

**Cause.** Each count was updated by the usual event alone.

**Fix.** Only queued jobs are left out of a share. A backfill ends once no older submission waits ahead for the pool's quota. `resume` takes named jobs in order.
A cancelled job leaves the count of waiting jobs, and the successes that it then misses get records of their own (`fates/`, the newest 10,000), since it may be archived by then.
A submission records the words of its `--after`, and a repeat must have the same. A suspension ends when the job has workers again.
A pause of the leader, and any gap of over 3 s between leaders, is left out of ages.

**Test.** `tests/control/test_turns.py`

**Cost.** It was not measured, beyond any figures above.
