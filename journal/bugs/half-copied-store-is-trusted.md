# A half-copied checkpoint store was trusted

Status: fixed

**Found by** an independent tester (a model), who started a cluster while `cp -a` was copying its store.

**How it shows.** A job that had saved 211 iterations gave up both checkpoints, ran from `setup`, and spoiled its outside file.

**Cause.** The store's mark was taken to prove it whole, but `cp` may copy the mark first.

**Fix.** No copy can keep a file's change time, or an object's time in a bucket. So the mark tells when the store came to its present place. A job that saved before then, and finds a part of
its checkpoint missing, waits with no machines, and commands warn. Its owner's `resume`, or `--accept-loss`, ends the wait. A checkpoint that was written in this very place is lost if it is missing,
so that job goes back as before. Making every job wait was the other option, but would have ended the unattended recovery from a lost object.

**Test.** `test_jobs_wait_for_a_store_whose_mark_was_copied_before_their_checkpoints` in `tests/cluster/test_own_stores.py`.
