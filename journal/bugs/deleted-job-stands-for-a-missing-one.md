# In a restored checkpoint store, a deleted job stood for a missing one

Status: fixed

**Found by** an independent tester (a model), who restored only the checkpoint store. One job had been deleted since the backup, and another had completed. The second vanished with no warning,
and its `--submission-id` ran it again.

**Cause.** The records knew only how many jobs the lost catalogue had listed. The rebuild found as many.

**Fix.** The records also name the stored document of the job that ended last. A store that lacks it is missing a job, whatever the count. The warning's number can then be too low.
Keeping every id would make the records grow with the archive.

**Cost.** Each update of the catalogue looks up one entry more; this was not timed. The archive's record has two more fields, which an upgraded cluster fills when it next archives or deletes a job.

**Test.** `tests/control/test_lost_catalogue.py::test_a_deleted_job_in_an_older_store_does_not_stand_for_one_that_is_missing`.
