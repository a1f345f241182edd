# Records from a backup deleted a newer result's entry in a store that had survived

Status: partly fixed

**Found by** an independent tester (a model), who restored only the cluster's directory. A job that had completed since the backup lost its stored record, so that not even `--accept-loss` found its result.

**Cause.** A job that is in the records was taken to be newer than any archived copy of it.

**Fix.** A copy of a later attempt is kept.

**Still open.** Nothing warns that the records are older than the store. Later jobs are not listed, and a job that is resumed computes again what it had done since.
A warning needs a mark of each leader term in the store, since no listing is made at a takeover. That was not built.

**Test.** `test_older_records_do_not_delete_what_a_later_attempt_has_archived` in `tests/control/test_lost_catalogue.py`; for the rest, `tests/known_issues/test_controller.py`.
