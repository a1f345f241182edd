# One unreadable object of the shared libraries still kept new jobs from saving

Status: fixed

**Found by** rerunning an independent tester's (a model's) script, which also fails at 637d5ffb.

**Cause.** [The first fix](owed-saves-and-handovers-never-come.md) has the job write a pack of its own when mending the old one fails. But a worker's upload repeats each failed write, so that mending never ended.

**Fix.** The mending writes past those repeats.

**Test.** `test_an_upload_does_not_wait_to_mend_a_pack_that_cannot_be_written` in `tests/store/test_mapped_files.py`.
