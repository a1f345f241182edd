# `delete` and `down` left things behind

Status: partly fixed

**Found by** independent testers (models), and admitted in part.

| what was left | fix | test |
| --- | --- | --- |
| The parts of a killed upload to S3 | No object of a checkpoint is larger than one request. | `test_every_state_is_read_whichever_one_object_is_bad`, `test_delete_leaves_nothing_in_a_bucket_of_a_worker_that_died_in_mid_save` |
| Objects that a power cut brought back | Both backends sync a deletion. | `test_a_deletion_is_synced`, `test_a_write_is_confirmed_only_once_the_metadata_is_synced` |
| Objects that a day-old Garage disk brought back | A database over 12 hours older than both others is rebuilt. | `test_a_disk_from_before_the_oldest_tombstone_brings_nothing_back` |
| A deposed leader's archived job | It undoes the write, and a rebuild passes over a job that has no data. | `test_what_a_deposed_leader_writes_of_a_deleted_job_is_undone_and_never_listed` |
| A job's shared memory, when its machine was ended under it | Python's resource tracker no longer dies with the task. | `test_down_with_a_dead_controller_leaves_no_shared_memory` |

**Cost.** A deletion waits for a sync.

**Still open.** Parts that an earlier release left, and the old versions in a versioned bucket, need a lifecycle rule. Both are stated limits: the first in
the upgrade steps, and the second in the known issues. Against moto, a deleted job with one checkpoint left ten versions.
No fix was tried: obstore can neither list nor delete versions, and an operator may keep them on purpose.

**Test** of the open part: `tests/known_issues/test_stores.py::test_deleting_a_job_leaves_no_versions_in_a_versioned_bucket`.
