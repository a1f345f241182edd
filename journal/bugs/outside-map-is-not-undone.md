# A rollback does not undo stores into a mapped outside file

Status: fixed

**Found by** an independent tester (a model). A job that alone stores into such a map stops by name after a rollback. It goes on once the user has put the old version back.

**Cause.** A store into a map makes no call, so nothing shows who has changed the file. To undo it anyway [erased another job's rows](rollback-erases-others-bytes.md).

**What that left.** The file is the same whoever has written it, so no proof can come from its contents.
A lease would tell the worker of any other open, but in a trial the kernel refused both kinds while the file was open for writing, as the rank has it. A lease or a watch also ends with the worker, and shows nothing of other hosts.
The rank's dirty pages show where it has stored, but not that nobody else has. No fix was built.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): any other change stops it beforehand, so nothing is left to undo. The code that this bug was in is gone.

**Cost.** Such a job needs `--own`, or else `--unsaved`, with which its owner accepts that those paths are never rolled back.

**Test.** `tests/snapshot/test_fence.py`, and for earlier releases' jobs `tests/directory/test_older_jobs.py`.
