# A job went forward to a checkpoint after it had undone its outside changes

Status: fixed

**Found by** an independent tester (a model). The newest checkpoint was missing for a few seconds. One job completed with a file that it had removed, and another failed at every resume.

**Cause.** The job went back one checkpoint, which undid its changes outside its directory. When the newer was back, it went forward again, and nothing redid those changes.

**Fix.** A job of which the store has any notice of an outside change stays on its way from the older checkpoint (`FindCheckpoint.has_gone_back`).

**Cost.** Such a job computes that stretch again. If its outside files could not be undone, it stops by name, and the newer checkpoint serves only fetches and `--from`.

**Test.** `test_a_job_that_has_undone_changes_elsewhere_does_not_go_forward_again` in `tests/control/test_missing_checkpoint.py`.
