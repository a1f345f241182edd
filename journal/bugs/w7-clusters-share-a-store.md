# Clusters that shared a folder took each other's jobs

Status: fixed

**Found by** independent testers (models): with two clusters on one folder, and with a new cluster after `down --erase`.

**Cause.** A job's prefix came from its submission id alone, and a rebuild of the catalogue took every job in the store.

**Fix.** The prefix has the job's random incarnation. An archived job names its deployment, and a rebuild takes only its own.
`--erase` names the folder or bucket that it leaves. See [store marks](../store-marks.md).

**Test.** `test_clusters_that_share_a_folder_or_follow_an_erased_one_keep_their_own_jobs`, and
`test_a_rebuild_takes_only_the_deployments_own_jobs`.

Jobs that 0.4.0 or earlier archived name no owner, so the first leader stores a list of those that its catalogue has.
`test_a_lost_catalogue_is_rebuilt_without_the_jobs_of_another_old_cluster_in_the_same_store` shows it.

A cluster whose catalogue was lost before the upgrade has no such list, and took all such jobs. It now takes them all only if they are exactly as many as it misses.
Otherwise it takes those whose submissions its records still name, and warns of the rest. `--accept-loss` takes the store as it is.
The tests of old clusters in `tests/control/test_lost_catalogue.py` show this.

**Cost.** It was not measured, beyond any figures above.
