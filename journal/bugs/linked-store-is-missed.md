# Data that was linked to another disk was neither backed up nor hidden

Status: fixed

**Found by** an independent tester (a model). With Garage's `data/blocks` linked to a large disk, the backup ended with status 0 and held only the links. With a member's `data` linked,
a user's isolated job read it, on a cluster that did not run as root.

**Cause.** Two lists said where a cluster's data lies. That for backups followed links only down to `data`, and that for the wall followed only the directory's own names.

**Fix.** One module finds the real folders (`base/linked_data.py`). For a backup it follows every link to a folder within a store. For the wall each machine looks at its own host as a job first comes there,
since a controller cannot see another host's links. It then reads two levels of a member's data and one of a folder store, because a store can have a million names further down.
It never looks into jobs' directories, where a job could plant a link. A link that lies deeper must be listed in `isolation.hidden`.

**Cost.** `services --folders` and `down` list each folder of the stores once. A machine lists about a dozen folders for each new job.

**Test.** `test_data_that_is_linked_to_another_disk_is_backed_up_and_hidden` in `tests/cluster/test_erase.py`.
