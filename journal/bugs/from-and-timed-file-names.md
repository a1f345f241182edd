# Under `--from`, a file whose path holds the time begins anew

Status: open

**Found by** an independent tester (a model). An extended job read back its log from a timestamped folder, and its sum silently lacked the earlier steps.

**Cause.** At a move, `job/ranks/held_files.py` gives the build's file its saved name. `--from` keeps the new build's names, so the saved file
arrives under its old one, where nothing reads it.

**Why it is open.** A stop would refuse jobs that are right today, which begin a log for each run and never read it. Moving the contents needs to tell
a name from the clock from one that the user has changed, before the files are placed, and also for files that are not held open. That is no small change.

**Test.** `TimedName` in `tests/known_issues/test_files_from_another_job.py`.
