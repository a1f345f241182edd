# A passing outage was taken for damage

Status: fixed

**Found by** independent testers (models): with a folder that came and went, one that a write made anew, and a web server at one S3
endpoint. Sound checkpoints were given up for good.

**Cause.** Presence was checked by path, before or after the read. On S3 a 416, a short size or foreign bytes counted as loss.

**Fix.** [Store marks](../store-marks.md). A checkpoint that is missing from a marked store is still given up, but the controller
remembers it and looks for it every 2 s. If it comes back before the job has passed it, the job goes on from there.

**Test.** `tests/store/test_marks.py`, `tests/control/test_missing_checkpoint.py`, and
`test_a_job_whose_checkpoints_were_away_goes_on_from_them_when_they_are_back`.

**Later.** A job failed if both copies of its code stayed missing for 30 s. A longer wait on its machines would be billed, so it now gives them up,
and the controller looks for the code as it does for a checkpoint. Code that is lost for good looks the same: `status` names it, and the job can be
cancelled or be the start of another. At first only the zip was awaited, and a tester's job failed for its large files.
This also mends a find of a later tester: on an older copy of the store, a newer job failed, was archived there, and
was gone once the right store was back. `test_a_job_waits_with_no_machine_for_code_that_is_missing_for_ten_minutes` shows it.

**Last.** An independent tester (a model) took a job's `Input` away for 50 s, and the job failed at once. `resume` then gave the right answer.
The job now waits for its input, as `tests/control/test_missing_input.py` shows.

**Cost.** It was not measured, beyond any figures above.
