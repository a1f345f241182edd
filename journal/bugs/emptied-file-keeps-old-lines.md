# A shipped file that one rank had emptied came back with its old lines

Status: fixed

**Found by** an independent tester (a model). In private mode rank 0 emptied the last run's results, and rank 1 later appended. The file came back with the old lines and the new, and status 0.

**Cause.** An append counted as no need, though it keeps what the file had. An empty version never kept the name.

**Fix.** To append to shipped contents is a need of any rank that has written the file anew, unless that [came later](private-mode-does-not-order-by-messages.md). Then the later version keeps the name, even if it is empty.

**Cost.** With no shared folder, such a job now stops by name. The time for the further note was not measured.

**Test.** `tests/directory/test_private_mode.py`.
