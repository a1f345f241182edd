# A folder lost the mode that a block had given it

Status: fixed

**Found by** the generator of file operations, with seed 75. That run depends on timing, so the cause was found by reading, and shown by a test of its own.

**Cause.** Each block that arrived brought its own worker's version of a folder, and set that mode.

**Fix.** A folder's entry says when its mode was changed, and the later change wins.

**Test.** `test_a_folder_keeps_the_mode_that_one_of_its_blocks_has_set`.
