# A checkpoint that a client was reading was deleted when its job ended

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** A slow `result --files` began again with the final checkpoint, and left files of both.

**Cause.** Only coordinators heeded holds. The archiver's sweep did not, and an ended job's holds could not be renewed.

**Fix.** Archiving waits for any hold on a checkpoint that it would delete. A fetch that must begin again all the same, as after a failover, removes the files that it made and the new listing lacks.

**Test.** `test_a_checkpoint_that_is_being_read_outlasts_the_end_of_its_job` in `tests/control/test_archive.py`.

**Cost.** It was not measured, beyond any figures above.
