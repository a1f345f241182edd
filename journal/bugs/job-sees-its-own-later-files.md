# A resumed job found the files of its own failed ending

Status: fixed

**Found by** an independent tester (a model). A script skipped its first stage if `/home/me/case/stage1` existed, and failed in its second. `run` brought `stage1` back. The resumed job began from its setup,
found the user's `stage1`, skipped the stage, and completed with 0. The next sync then removed the file. With a write in place of the test, the job stopped for "changing a file outside its directory",
and so did the second of two runs that write one log by its absolute path.

**Cause.** A path that the copy lacked meant the machine's own file, if there was one. That was meant for what had been left out, such as a virtual environment. But since syncs run during a job, and its failed
ending comes back too, a machine that sees the user's directory also sees files that are newer than the submission.

**Fix.** The bundle lists every name in its folders that it has neither a file nor a placeholder for. Only those mean the machine's own. Older bundles have no such list, and behave as before.

A new name above the directory, such as `../stage1`, has no such list behind it.

| option | verdict |
| --- | --- |
| List the folders above at submission | They can be huge, and a job may read what an earlier stage makes there after the submission. |
| Stop at a name that is newer than the job | It stops every `ls ..` in a sweep. |
| Bring such names of a failed ending inside the directory | A program that exits with 1 would leave its results in another place than under `mpiexec`. |
| **The sync notes the name in `.ebbtide-kept/JOB.above` before it makes it** | Chosen. A machine that sees the name also sees the note, and then takes the name for the job's. The notes go when the job has completed. |

**Cost.** A file that the user makes in the directory while the job runs is no longer seen by its absolute path, as it never was by a relative one. Deleting `.ebbtide-kept` between a failure and its resumption deletes the notes too.

**Tests.** `tests/programs/test_placeholders.py`.
