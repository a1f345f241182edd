# A Python job's shipped files lose their times, and a program's times make a repeat differ

Status: fixed

**Found by** an independent tester (a model). A cache of 2001 passed for fresh, and the job gave 100 for 200. Another tester found that `run --submission-id ID ... > run.log` could not be run again.

**Cause.** A repeat was recognised by the bundle's checksum. So Python jobs went without times, and a program's touched file made a different job.

**Fix.** Both ship times. A repeat is compared by a second checksum, without the times and the command's own output file. That packs the files twice.

**Test.** `tests/live/test_repeats_and_arrays.py`.
