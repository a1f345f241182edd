# An old output file stayed in place, and `run` exited with 0

Status: fixed

**Found by** an independent tester (a model). The manual admitted it. If the ignore file listed an old output, the job's version
came back as `NAME.JOB`, and a script's next step read the old one.

**Cause.** It counted as a remark, like a file that the user had edited meanwhile.

**Fix.** `run` exits with 74.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/programs/test_run.py`.
