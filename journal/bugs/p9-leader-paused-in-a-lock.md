# A leader that was paused while it closed its database held up every standby

Status: fixed

**Found by** reasoning; the journal admitted it.

**Cause.** SQLite locks the whole file while its last connection merges the log, so a successor could not read it.

**Fix.** After a second, the successor copies the file and its log as bytes. It uses them only if a second read finds them unchanged.

**Test.** `test_a_leader_that_is_paused_with_the_whole_file_locked_is_succeeded`.
