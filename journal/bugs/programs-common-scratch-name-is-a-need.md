# With no shared folder, a program's ranks cannot use one name for scratch

Status: fixed

**Found by** an independent tester (a model), as a lead. Two ranks each wrote one name anew and read it back, with no message in between. The job failed by name, though the manual allows that.

**Cause.** Only a Python job's notes are given the count of received messages. A program's assume a message between any two calls.

**A fix was built, and taken back.** A program's rank counted its messages too, for the files that it had written anew. Such a program then completed, and one with a barrier, a reduction or a receive in between still stopped.
But an independent tester (a model) got silent wrong answers from three programs that had been stopped by name. One read through a descriptor that it had opened before the message. One took turns by marker files outside its directory, and one looked a few times for another's version.
The first could be mended. The others make the calls of a scratch file, since a program's ranks need no message to take turns.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): with `--folders each`, which such a job now needs in order to write at all, every rank has its own file of that name.

**Cost.** That option.

**Test.** `tests/directory/test_folders.py` and `tests/cli/test_file_rules.py`.
