# The old store under a missing mount was trusted

Status: fixed

**Found by** an independent tester (a model). The store had been copied to a larger disk, which was mounted over the old folder. The cluster later started without that mount. With no warning, jobs gave up
both checkpoints and began from `setup`, and did so again once the disk was back.

**Cause.** The old folder has the mark too. The count in both stores was compared only one way, for records that are older.

**Fix.** The records keep a count that the store was seen to have, and the time of its mark. A store with a lower count, and a mark that is no newer, has gone back. Commands then warn, no job starts,
and none gives up a checkpoint, until the right store is back or the loss is accepted. A new copy has a newer mark, so its jobs [wait for their own checkpoints](half-copied-store-is-trusted.md), as before.

**Cost.** The leader lists one small folder every 5 s. A checkpoint store that alone is taken back to a snapshot now needs `--accept-loss`.

**Tests.** The last two of `tests/control/test_older_records.py`.
