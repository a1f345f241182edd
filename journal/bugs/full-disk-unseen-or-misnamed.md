# A full disk went unseen in TMPDIR, and was misnamed under the journal

Status: fixed

**Found by** an independent tester (a model). A shell's scratch files were empty, and the job completed with a wrong sum. Another job failed and named a disk that had room.

**Cause.** The results of calls in a rank's home were not heard. The journal's errors were reported with the path of the user's file.

**Fix.** Those results are heard once room is tight. The journal's errors name the journal, so a machine's full disk rolls the job back.

**Cost.** The worker hears more calls' results while room is tight. That was not timed.

**Test.** `tests/directory/test_own_tree.py`.
