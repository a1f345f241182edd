# Jobs that shared a new results folder failed at a rollback

Status: fixed

**Found by** an independent tester (a model). Two jobs called `makedirs` on one folder, and wrote a file each. The one that had made it failed after a rollback.

**Cause.** The undo could not remove the folder, so it was stale, with every path below it.

**Fix.** A folder that holds only others' files is theirs. The job's first repeated `mkdir` of it succeeds.

**Test.** `tests/directory/test_others_data.py`.
