# A quick resume makes `run` report a program's own failure without its files

Status: fixed

**Found by** a check of clients' records under load. A program exited with 3, and another client resumed the job 20 ms later. `run` brought no file back but exited with 3, so a batch script went on without them.

**Cause.** A resume drops the failed ending. And the program's status hid any failure to bring files or output back.

**Fix.** A sync says with which status its files were stored. If that is not the one that `run` has seen, or anything else is missing, the status is 74, which stops a batch script.
Asking after the sync whether the job had been resumed would have been simpler, but would also have disowned files that had arrived in time.

**Test.** `test_a_failure_whose_files_a_resume_has_taken_away_is_not_the_programs_own` in `tests/programs/test_run.py`.
