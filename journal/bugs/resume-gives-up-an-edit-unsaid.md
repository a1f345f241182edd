# A second `resume` gave up an edit, and did not say so

Status: fixed

**Found by** an independent tester (a model). A job waited for an edit that a half copied store still lacked. `resume` was typed again, printed "is recovering", and the job completed with its old input.

**Cause.** `resume` is [the way to give up an edit that is lost](../what-a-job-needs.md). Only `status` and the log said so.

**Fix.** The command says that the job goes on without the edit, and to put its files again. It still gives the edit up, since nothing tells a copy that goes on from one that has lost it.

**Test.** `test_a_job_waits_for_an_edit_until_it_is_back_or_its_owner_gives_it_up` in `tests/control/test_needs_of_a_job.py`.
