# With no controller, every version of a rewritten file stayed in the store

Status: fixed

**Found by** an independent tester (a model). A file of 2 MB took 64 MB after 36 s.

**Cause.** A coordinator deleted the states of a checkpoint that it replaced, but not its files.

**Fix.** It deletes the contents that are newer than the checkpoint on offer, and that the newest does not list.

**Test.** `test_a_replaced_checkpoint_takes_along_the_files_that_no_other_lists`.
