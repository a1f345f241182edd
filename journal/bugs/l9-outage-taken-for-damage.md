# A passing outage was taken for damage

Status: partly fixed

**Found by** independent testers (models): with a folder that came and went, one that a write made anew, and a web server at one S3
endpoint. Sound checkpoints were given up for good.

**Cause.** Presence was checked by path, before or after the read. On S3 a 416, a short size or foreign bytes counted as loss.

**Fix.** [Store marks](../store-marks.md). A checkpoint that is missing from a marked store is still given up, but the controller
remembers it and looks for it every 2 s. If it comes back before the job has passed it, the job goes on from there.

**Test.** `tests/store/test_marks.py`, `tests/control/test_missing_checkpoint.py`, and
`test_a_job_whose_checkpoints_were_away_goes_on_from_them_when_they_are_back`.

**Left.** A job fails if both copies of its code stay missing from a marked store for 30 s; at first it was 3 s. It keeps its work, and can be resumed.
A loss looks the same, and must end in a failure that names it, so the wait cannot be endless.
`tests/known_issues/test_runtime.py` shows it.
