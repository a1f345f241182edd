# `--include` does not ship an empty folder

Status: fixed

**Found by** an independent tester (a model). The folder is accepted, and the job does not find it.

**Cause.** What is shipped is a list of files (`job/loading/project.py`). Folders with nothing to ship are now listed too.

**Test.** `tests/live/test_submitters.py`.
