# In a half-copied store, `--from` took the older checkpoint

Status: fixed

**Found by** an independent tester (a model). The source's last checkpoint had not been copied yet, and the new job completed with 52048 for 50050. Only its log named the damage.

**Cause.** `--from` falls back from a checkpoint that is missing. Unlike a resume, it did not ask whether that [may be on its way](half-copied-store-is-trusted.md).

**Fix.** The submission is refused by name if the source saved before the store came to its place.

**Cost.** If that checkpoint is truly lost, the older one can be used only after `--accept-loss`, or after a resume of the source.

**Test.** `test_a_job_starts_from_anothers_older_checkpoint_only_if_the_newest_cannot_be_on_its_way`.
