# `--from` went on without a damaged file that the job reads back

Status: fixed

**Found by** an independent tester (a model). The job completed with 216 for 300. An earlier fix had brought this in.

**Cause.** A file that hooks write whole was taken for mere output, though a step may read it first.

**Fix.** Damage to any file that a block would get back counts as damage to the checkpoint, as it does for `resume`.

**Test.** `test_a_damaged_file_that_a_block_would_get_back_is_not_left_out`.
