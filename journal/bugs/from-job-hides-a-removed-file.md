# `result --files` lacked a removed file that a job had taken over with `--from`

Status: fixed

**Found by** an independent tester (a model). A job failed after removing a user's file. Another was submitted `--from` it and cancelled before it ran, and the first was deleted. The second held the only copy, and nothing fetched it.

**Cause.** Only a job's own removals were listed, and not those in its origin.

**Fix.** Both are fetched into `_removed`.

**Test.** `tests/data/test_outside_files_of_another_job.py`.
