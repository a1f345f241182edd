# Block 0's constructor found a shipped file with the mode that it was yet to set

Status: fixed

**Found by** the generator of file operations, with seed 103.

**Cause.** The worker's first build, which is discarded, had set it. Only changed contents were undone.

**Fix.** The modes of shipped files are put back before block 0's first build, unless a call of `once` may have set them.

**Test.** `test_block_0_finds_a_shipped_file_with_the_mode_that_a_discarded_build_has_changed`.
