# `--include` does not ship an empty folder

Status: open

**Found by** an independent tester (a model). The folder is accepted, and the job does not find it.

**Cause.** What is shipped is a list of files (`job/loading/project.py`). No fix was tried.

**Test.** `tests/known_issues/test_client.py`.
