# A burst of large jobs can fill the checkpoint store's reserve

Status: open

**Found by** reading: the journal admitted it.

**Cause.** The reserve counts each job by its last checkpoint, and is checked only at submission. A job's size is not known until its
`setup` has run, so jobs that are submitted together are all accepted and started. Saving is then delayed, `status` says so, and no saved
work is lost.

**Why it is open.** No fix was built. Holding queued jobs back would not stop those that start together, and would hold up small jobs that
fit. A whole fix has to suspend jobs that have started, once their sizes are known.

**Test.** `tests/known_issues/test_controller.py`.
