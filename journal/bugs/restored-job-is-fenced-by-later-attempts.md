# A job from a backup failed over the attempts that had come after that backup

Status: fixed

**Found by** an independent tester (a model). The job gave up with "a newer attempt has taken over".

**Cause.** The shared folder still had the later attempts. The job counted up to them one by one, and each try was a failed restore.

**Fix.** A job's next attempt is numbered above all that the controller has seen in the shared folder.

**Test.** `tests/directory/test_on_a_cluster.py`.
