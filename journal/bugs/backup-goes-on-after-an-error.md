# The manual's backup and restore went on after an error

Status: fixed

**Found by** an independent tester (a model), who ran the commands as written. With the checkpoint store on a volume within the cluster's directory, the restore moved all else aside,
failed on that one, copied nothing back, and started a new, empty cluster. The backup before an upgrade from ed243df4 was empty, since that release has no `services --folders`. Both ended with status 0.

**Cause.** No step's status was checked, a folder was emptied by renaming its entries, and no test ran the commands.

**Fix.** Both blocks run under `set -e`, in a subshell, so a pasted one does not close the operator's terminal. A backup gets its list of folders last, after a flush, and a restore begins by reading that list.
Folders are emptied in place, and mount points stay. What is replaced is copied beside the backup, since a service's user may not write beside `/var/lib/ebbtide`.
At an upgrade the backup is taken with the new release before that first starts. Its `down` and `services` leave a stopped cluster as the old release can open it.

A `backup` command would be tidier, but is a feature, and would have to follow every tool that sites use for snapshots.

**Cost.** A restore copies the replaced data where it used to rename it, so it takes about twice as long, and needs that room beside the backup.

**Test.** `tests/upgrade/test_backups.py` runs the manual's own text.
