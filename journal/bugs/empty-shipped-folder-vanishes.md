# A shipped folder that a block had emptied was gone after a move

Status: fixed, if the cause below was the only one

**Found by** the generator of file operations, with seed 136. That run depends on timing, and a job written to show it on a cluster did not.

**Cause,** by reading. A block that returns clears away what it had left, and its build is lent the shipped folder. Once that was taken back, it
counted as removed by a hook, and such a removal beats the folder that arrives.

**Fix.** It no longer counts so.

**Test.** `test_a_shipped_folder_that_a_rebuild_clears_away_does_not_count_as_removed_by_a_hook`.
