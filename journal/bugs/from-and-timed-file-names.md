# Under `--from`, a file whose path holds the time begins anew

Status: partly fixed

**Found by** an independent tester (a model). An extended job read back its log from a timestamped folder, and its sum silently lacked the earlier steps.

**Cause.** At a move, `job/ranks/held_files.py` gives the build's file its saved name. `--from` keeps the new build's names, so the saved file
arrives under its old one, where nothing reads it.

**Fix.** `runtime/worker/timed_names.py` finds the present time in the paths that the new build has used or left in variables. A saved path that
differs only there gets the new one, unless a hook has kept the old one. Process ids, UUIDs and `mkdtemp` are matched likewise.

**What failed.** We first asked for exactly one saved folder of that pattern. A job that has moved has one from each rebuild.
We also left a link at each old path. An independent tester (a model) found that a listing then counted files twice, that a removal took only the link,
and that `Re10000` passed for a UUID. There are no links now, and the patterns are strict.

**Left.** Short drawn names are not recognised, since parameters look alike. A file whose path a hook has kept stays in the old folder (`tests/known_issues/test_files_from_another_job.py`).

**What was rejected.** A stop would refuse jobs that begin a log for each run. Going on under the old names would need every copy of the new one
replaced, and SQLite refuses to be renamed.

**Test.** `TimedName` and the cases after it in `tests/data/test_extended_files.py`.
