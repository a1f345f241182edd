# The scrub left out removed files, notices and the records of stopped jobs

Status: fixed

**Found by** an independent tester (a model), who deleted their second copies and parity. None was written again, though a removed file may be its user's only copy.

**Cause.** The scrub followed checkpoints, and none names these objects.

**Fix.** It also lists the job's documents, and follows those of removed files to their contents. It reads the index of each pack of libraries, and does not write back a document that the job has just deleted.

**Test.** The last two tests of `tests/control/test_scrubbing.py`.

**Cost.** It was not measured, beyond any figures above.
