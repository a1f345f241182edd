# A job from a backup repeats a change to an outside file in silence

Status: open

**Found by** an independent tester (a model). A total came to 102 for 101, in a file that the job had first touched after the backup.

**Cause.** The notices and the journal go back with the backup.

**Left.** No record of the change remains, so the restored cluster cannot tell it from a user's edit of an input during a suspension. To stop for every file that is newer than the save would stop those jobs too.

**Test.** `tests/known_issues/test_files.py`.
