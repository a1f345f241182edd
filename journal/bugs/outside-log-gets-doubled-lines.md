# A log outside the directory gets doubled lines if its journal is lost

Status: open

**Found by** its author (a model). The job runs to its end, and then fails with status 74 and the name of the file.

**Cause.** With no shared folder, the proof of which lines are the job's is lost with its machine. A log that others append to cannot be cut back either.

**Left.** To cut without proof would destroy others' lines, and to store the proof would take a stored object for each line. To stop at the first append [would strand the job](../writes-elsewhere.md), which the manual promises will run to its end.

**Test.** `tests/known_issues/test_files.py`.
