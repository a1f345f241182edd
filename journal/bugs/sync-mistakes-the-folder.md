# A fetch deleted what it had brought, or wrote into another case

Status: fixed

**Found by** independent testers (models), and by reading the manual.

- A second `result --files ../archive` deleted the snapshots of the first, which the job had purged since.
- A fetch by pattern missed the jobs' own folders if the shell's path led through a link, and left the old results there.
- After `ln -sfn run2 current`, or a rename, `attach` put one case's results in the next.
- With another home, `attach` left files that the job had removed, and a fetch renamed an ignored log a second time.
- Deleting `.ebbtide-kept`, as the manual advises, left a rollback without the user's originals, and a resumed job without [the list of its later files](job-sees-its-own-later-files.md).
- After a restore from a backup a completed job ran again. `attach` replaced its finished files by a checkpoint's, never brought the last ones, and exited with 0.
- A rollback brought back one of two hard links as a file of its own.

**Cause.** A folder was known by whichever of its names sorted first, as that resolved today. What syncs had done to it was remembered in one home, or in a folder that users empty. The note that all files had come did not say from which ending.

**Fix.** [The folder keeps its own notes](../syncing.md#the-folder-keeps-its-notes-and-both-are-on-the-disk), and is known by its real path and inode. In any other folder, what an earlier fetch has brought stays.
Until the job completes, each kept original has a second hard link beside the notes. A completed job's files are left alone while it runs again, and are kept if another ending replaces them.

**Cost.** A hidden folder stays while a job is unfinished, and for 90 days if it has appended or has moved an ignored file. Emptying `.ebbtide-kept` frees an unfinished job's originals only with that folder.
A file system without hard links gives no second link, so a rollback then names the missing original and fails. Where a file system does not tell how often it has reused an inode, as on NFS, a folder whose notes have been deleted counts as another one, and `attach` stops by name.

**Tests.** `tests/programs/test_own_folder.py` and `test_syncs.py`, `tests/cli/test_writer.py`, and `tests/live/test_synced_folders.py`.
