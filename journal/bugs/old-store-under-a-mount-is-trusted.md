# The old store under a missing mount was trusted

Status: fixed

**Found by** an independent tester (a model). The store had been copied to a larger disk, which was mounted over the old folder. The cluster later started without that mount. With no warning, jobs gave up
both checkpoints and began from `setup`, and did so again once the disk was back.

**Cause.** The old folder has the mark too. The count in both stores was compared only one way, for records that are older.

**Fix.** The records keep a count that the store was seen to have, and the time of its mark. A store with a lower count, and a mark that is no newer, has gone back. Commands then warn, no job starts,
and none gives up a checkpoint, until the right store is back or the loss is accepted. A new copy has a newer mark, so its jobs [wait for their own checkpoints](half-copied-store-is-trusted.md), as before.

**Later.** Another tester (a model) showed that ended jobs were still archived into the old folder, and new jobs' code stored there. While either store is the older, nothing is now archived or erased,
and submissions are refused. Mere starts of a leader had also made an unchanged original look older, so only a count from before some job's progress is kept.

**Cost.** The leader lists one small folder every 5 s. A checkpoint store that alone is taken back to a snapshot now needs `--accept-loss`.

**Tests.** `test_no_job_starts_in_the_folder_that_a_missing_mount_shows` and the two after it, in `tests/control/test_older_records.py`.
