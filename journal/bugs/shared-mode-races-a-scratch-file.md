# The switch to shared mode turned a scratch file into a race

Status: fixed

**Found by** an independent tester (a model). Blocks used one scratch name, as private mode allows. One look at another's file switched the job, which completed with 233 for 200.

**Cause.** Nothing watched the ranks after the switch.

**Fix.** They are still watched. If two write one name anew in one iteration, and one reads it back before it has received a message, the job fails and names the file.
Files that come whole by a rename, with equal contents, are no race. Comparing only each rank's first and last iteration was rejected, since it stops ranks that take turns.

**Test.** `tests/directory/test_private_mode.py`.
