# Records from a backup deleted a newer result's entry in a store that had survived

Status: fixed

**Found by** an independent tester (a model), who restored only the cluster's directory. A job that had completed since the backup lost its stored record, so that not even `--accept-loss` found its result.

**Cause.** A job that is in the records was taken to be newer than any archived copy of it.

**Fix.** A copy of a later attempt is kept.

The same tester then showed that a job which ran at the backup gave up its missing checkpoints, failed, and so hid its own later result. Nothing had warned of the stores' ages.
Each leader now raises a count in the records, and then in the store. One that finds a higher count there warns of it, and no job gives up a missing checkpoint unless its owner resumes it again.
`--accept-loss` takes the stores as they are.

**Cost.** One commit and three calls on the store at each takeover.

**Test.** `test_older_records_do_not_delete_what_a_later_attempt_has_archived` in `tests/control/test_lost_catalogue.py`, and `tests/control/test_older_records.py`.
