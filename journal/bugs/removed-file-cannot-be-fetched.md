# A removed outside file could not be fetched through the controller

Status: fixed

**Found by** an independent tester (a model). `result --files` exited with 1 for any client that does not read the store's folder itself, though the job's error had advised that command.

**Cause.** The controller serves only some folders of a job's objects, and `removed-contents` was not among them.

**Fix.** It is served, to those who may read the job.

**Test.** `test_the_contents_of_a_removed_file_are_served` in `tests/control/test_shell.py`.

**Cost.** It was not measured, beyond any figures above.
