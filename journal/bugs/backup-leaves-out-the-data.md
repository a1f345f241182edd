# The manual's backup left out data that lay where the manual advises

Status: fixed

**Found by** an independent tester (a model). With `records/` behind a link, or a store member's `data` on another volume, every command of the backup and the restore succeeded, but a job that was deleted in between did not come back.

**Cause.** The procedure copied only the cluster's directory.

**Fix.** `services --folders` lists every folder with the cluster's data on this host, and the procedure copies and restores each. `down` names them too. `cp -L` would not do:
it follows the links in jobs' files as well, and does not find a `data` setting. A script that follows the earlier manual must be changed.

**Test.** `tests/cluster/test_own_stores.py::test_the_manuals_backup_takes_data_behind_a_link_or_on_another_volume`, which runs the manual's own commands.
