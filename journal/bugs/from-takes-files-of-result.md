# `--from` a completed job paired the states from before `result` with the files from after it

Status: fixed

**Found by** an independent tester (a model). A job whose `result` added a total to a table that it read gave 20 for 10 when computed again.

**Cause.** The final manifest names the last iteration's states, and the files as the job left them.

**Fix.** It also lists the files of the last iteration, if they differ. Sweeps spare those, and `--from` copies them.

**Test.** `tests/data/test_files_from_another_job.py`, and `test_the_files_from_before_the_result_outlast_a_sweep`.
