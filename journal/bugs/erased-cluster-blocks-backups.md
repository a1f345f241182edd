# A cluster that used an erased one's checkpoint folder could not be backed up

Status: fixed

**Found by** an independent tester (a model), who tried to break [the refusal of a backup that has two clusters' jobs](backup-misses-other-store-hosts.md). After `down --erase` and `up` with the same `stores.checkpoints`, `services --folders` refused for good, and the manual's backup left the cluster down.

**Cause.** An erasure leaves a store elsewhere alone, and with it the mark, which then passed for a living cluster's.

**Fix.** An erasure adds `owners/NAME.erased`, and a backup passes over such owners. The mark stays, so no later erasure takes those results. Nothing can show that an earlier release has erased a cluster, so the refusal says which files to remove then.

**Test.** The last test of `tests/upgrade/test_backups.py`.
