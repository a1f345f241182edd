# `--accept-loss` left out the jobs of earlier releases

Status: fixed

**Found by** an independent tester (a model), who upgraded a cluster and then lost its records.

**Cause.** Only the records said that the cluster had had an earlier release, so without them the stored list of its inherited jobs
was never read.

**Fix.** A rebuild always reads that list. If the store has no mark either, the lost records were an earlier release's, and the jobs
that name no owner are taken.

Another tester found them unlisted after a second loss, if the first had come before the upgrade. The list is now stored then too.

**Test.** `test_an_old_releases_ended_jobs_are_listed_once_the_loss_of_the_records_is_accepted`.
