# A file that was written anew stayed stale on the other workers

Status: partly fixed

**Found by** an independent tester (a model). A job failed with status 74 after a resume, though its log was right.

**Cause.** Each worker saved its own list of stale files.

**Fix.** A checkpoint and a moving rank also say which files have been written anew.

**Left.** Until a move or a restore tells it, another worker stops the job by name if one of its ranks reads the file.

**Test.** `tests/directory/test_others_data.py`. What is left is in `tests/known_issues/test_files.py`.
