# A job that made named pipes stood still in a shrink

Status: fixed

**Found by** an independent tester (a model), once. It repeated when a block moved to a worker that had built just one other.

**Cause.** A rebuild sets aside the files that earlier builds have written. It took another block's pipe for one, and read it for ever.

**Fix.** Only regular files are set aside.

**Test.** `test_a_rebuild_does_not_read_another_blocks_named_pipe`.
