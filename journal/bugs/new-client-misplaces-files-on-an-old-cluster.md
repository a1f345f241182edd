# A new `run` on an older cluster ran in an empty directory

Status: fixed

**Found by** an independent tester (a model). On a cluster of ed243df4, `echo more >> results.csv` left only that line in the user's file, with status 0.

**Cause.** The controller dropped `Program.start`, which it did not know, so the bundle lay at the wrong place. `JobSpec.import_folders` is dropped likewise.

**Fix.** Before it sends a job with either, the client reads the `link_version` of `/health`, and refuses an older cluster. That costs one small request.

**Test.** `tests/programs/test_run.py`.
