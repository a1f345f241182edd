# A rollback does not undo stores into a mapped outside file

Status: open

**Found by** an independent tester (a model). A job that alone stores into such a map stops by name after a rollback. It goes on once the user has put the old version back.

**Cause.** A store into a map makes no call, so nothing shows who has changed the file. To undo it anyway [erased another job's rows](rollback-erases-others-bytes.md).

**Left.** The file is the same whoever has written it, so no proof can come from its contents.
A lease would tell the worker of any other open, but in a trial the kernel refused both kinds while the file was open for writing, as the rank has it. A lease or a watch also ends with the worker, and shows nothing of other hosts.
The rank's dirty pages show where it has stored, but not that nobody else has. No fix was built.

**Test.** `tests/known_issues/test_files.py`.
