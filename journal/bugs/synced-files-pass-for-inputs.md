# A job's returned files were shipped as the inputs of its repeat, or of the next job

Status: fixed

**Found by** an independent tester (a model). A mesher made `part.1` and later replaced it by `part.2`. A solver that was submitted meanwhile with `--files-from` had both, and completed.
And `run --submission-id` was refused as "a different job" once a save of that very job had come back.

**Cause.** A submission took the folder as it was, with all that syncs had brought.

**Fix.** The notes say which files are still as a job's syncs have left them. Until the awaited job's last files have come, the next job is shipped without those, and with the originals of those that were changed.
Each submission records a digest of each file. If a repeat is refused, and differs only in such files, it is sent again with the checksum of the first.

We did not rebuild the first bundle, since its checksum depends on the order of the walk, and needs originals that the user may have deleted. Other jobs' syncs excuse nothing: a mesh that an earlier step has made anew is a different input.

**Cost.** About 18 bytes for each shipped file stay in the home for 90 days, with a completed job's notes. A repeat from another home is still refused once files have come back.

**Tests.** `tests/live/test_synced_folders.py`.
