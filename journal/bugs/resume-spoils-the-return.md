# A resume during the end of `run` brought back files of another moment

Status: fixed

**Found by** an independent tester (a model). A failed program was resumed while a slow reader held its output up. `run` gave the failure's status and output, with the files of an earlier checkpoint, and said nothing.

**Cause.** The files were fetched after the last output, from whatever checkpoint was then the newest.

**Fix.** They are fetched as soon as the job stops. If the job has started again before the command ends, the command says so.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/programs/test_run.py`.
