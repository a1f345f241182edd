# A second `run` replaced the parts of the first one's common log

Status: fixed

**Found by** an independent tester (a model). With no shared folder, all ranks appended to `log.txt`. After a second run in that directory, the first run's lines in `log.rank-1.txt` were gone, with status 0.

**Cause.** The return made up a part's name without looking at what had been shipped, and took a shipped file of that name for one that the job had changed.

**Fix.** If that name was shipped, the part gets the job's id too, as in `log.rank-1.JOB.txt`.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/programs/test_run.py`.
