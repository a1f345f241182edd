# On NFS, a removed scratch file is saved, and comes back as `.nfs…`

Status: fixed

**Found by** an independent tester (a model), on real NFS. Each rank removed a file that it kept open, and wrote on. After a suspension, the job's results included `.nfs000000000000011f00000016`.

**Cause.** NFS gives such a file a hidden name until it is closed. The journal noted the writes under that name, so the checkpoint listed it, and the resume made it an ordinary file.

**Fix.** On a file server, a checkpoint passes over such a name unless it was shipped, or a call of the job's has made it. The rank's image has the file's contents, as before.
A rename of a folder notes every name in it, so from reading it would still bring such a file into the checkpoint. That was not tried.

**Cost.** One match of a pattern for each file that was written.

**Test.** `test_the_name_that_nfs_gives_a_removed_open_file_is_not_saved`, in `tests/network/test_checkpoints.py`.
