# A resumed job found the files of its own failed ending

Status: fixed

**Found by** an independent tester (a model). A script skipped its first stage if `/home/me/case/stage1` existed, and failed in its second. `run` brought `stage1` back. The resumed job began from its setup,
found the user's `stage1`, skipped the stage, and completed with 0. The next sync then removed the file. With a write in place of the test, the job stopped for "changing a file outside its directory",
and so did the second of two runs that write one log by its absolute path.

**Cause.** A path that the copy lacked meant the machine's own file, if there was one. That was meant for what had been left out, such as a virtual environment. But since syncs run during a job, and its failed
ending comes back too, a machine that sees the user's directory also sees files that are newer than the submission.

**Fix.** The bundle lists every name in its folders that it has neither a file nor a placeholder for. Only those mean the machine's own. Older bundles have no such list, and behave as before.

A new name above the directory, such as `../stage1`, has no such list behind it. Nor has one in an ignored folder that is too large for placeholders. And an ignored file that the job
reads by its absolute path may have been replaced by the job's own later version.

| option | verdict |
| --- | --- |
| List the folders above at submission | They can be huge, and a job may read what an earlier stage makes there after the submission. |
| Stop at a name that is newer than the job | It stops every `ls ..` in a sweep. |
| Bring such names of a failed ending inside the directory | A program that exits with 1 would leave its results in another place than under `mpiexec`. |
| **The sync of such an ending first lists its names in `.ebbtide-kept/JOB.later`** | Chosen. A machine that sees a name also sees the list. It takes a new name for the job's, and stops by name at a replaced file. The list goes once a sync has taken the changes back. |

**Cost.** A file that the user makes in the directory while the job runs is no longer seen by its absolute path, as it never was by a relative one. Users empty `.ebbtide-kept`, so the list has [since moved](sync-mistakes-the-folder.md) to `.ebbtide-notes`.

**Tests.** `tests/programs/test_placeholders.py`.
