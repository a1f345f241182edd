# A restore filled a tight disk with its copy of the base image

Status: fixed

**Found by** a failure of `test_a_job_waits_for_room_for_its_temporary_files_at_a_restore`: 22 attempts in a row ended with "others have filled its machine's disk", long after the disk was cleared.

**Cause.** A machine's workers share one copy of their job's base image, on its disk. In a repeat of that test, the copy took 59.3 of the disk's 60 MiB, and left 0.6 for the job's files. It lies outside
the worker's own folder and outlasts an attempt, so it counted as others' files, and no new attempt did better. The failed run's files were gone, so that its image was that much larger is inferred.

**Fix.** The copy only saves time. With under 1 GiB free, a restore makes none, and removes any earlier one. A user's disk quota is not seen.

**Test.** `tests/store/test_shared_chunks.py::test_a_tight_disk_gets_no_copy_and_is_rid_of_earlier_ones`. The test that failed is unchanged.
