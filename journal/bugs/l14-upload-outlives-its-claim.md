# An upload outlived its claim, and a live job's code was deleted

Status: fixed

**Found by** an independent tester (a model), with a late copy of a request during a slow commit.

**Cause.** The renewal was written at the end of the batch, over the deletion that came after it. Keys could go the same way.

**Fix.** In the outbox a later write of a key cancels such a write. A new leader also drops the record of an upload that a job names, which
an earlier release may have left.

**Test.** `tests/control/test_incarnations.py::test_an_upload_that_made_a_job_is_never_discarded`.

**Cost.** It was not measured, beyond any figures above.
