# The scrub left out removed files, notices and the records of stopped jobs

Status: fixed

**Found by** an independent tester (a model), who deleted their second copies and parity. None was written again, though a removed file may be its user's only copy.

**Cause.** The scrub followed checkpoints, and none names these objects.

**Fix.** It lists the job's folder for them.

**Test.** The last test of `tests/control/test_scrubbing.py`.
