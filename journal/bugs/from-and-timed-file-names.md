# Under `--from`, a file whose path holds the time begins anew

Status: fixed

**Found by** an independent tester (a model). An extended job read back its log from a timestamped folder, and its sum silently lacked the earlier steps.

**Cause.** At a move, `job/ranks/held_files.py` gives the build's file its saved name. `--from` keeps the new build's names, so the saved file
arrives under its old one, where nothing reads it.

**Fix.** `runtime/worker/timed_names.py` finds the present time in the paths that the new build has used or left in variables. A saved path that
differs only there gets the new one, unless a hook has kept the old one. Process ids, UUIDs and `mkdtemp` are matched likewise.

**What failed.** We first asked for exactly one saved folder of that pattern. A job that has moved has one from each rebuild.
We also left a link at each old path. An independent tester (a model) found that a listing then counted files twice, that a removal took only the link,
and that `Re10000` passed for a UUID. There are no links now, and the patterns are strict.

**Later.** Leaving every file whose last name was in any text or link broke jobs with a log, an index or a link in the folder, as another tester showed.
Links now move with their folder. A text holds a file back only if it has the folder's name too, and no hook lists the new folder. If a hook lists it and has
kept the old path, the job stops. `job/ranks/file_uses.py` evaluates the listing's argument. A folder that the steps take from the state stays whole,
unless they only print it or use the build's too; a tester showed that we had missed those.
A few digits of a UUID are recognised where the source cuts them off.

**Left.** A file whose path a hook has kept is silently missing from a listing whose folder comes from a local or an argument. A name that is drawn in another
way is not recognised (`tests/known_issues/test_files_from_another_job.py`).

**What was rejected.** A link in place of the old folder: blocks that shared it may have two new ones.
A stop would refuse jobs that begin a log for each run. Going on under the old names would need every copy of the new one
replaced, and SQLite refuses to be renamed.

**Test.** `TimedName` and the cases after it in `tests/data/test_extended_files.py`.

An independent tester (a model) also showed that the earlier files are missing from a listing if both the state and the cache keep the folder's name,
and a step reads the cache. No fix was tried.

**Since 0.5.0** `--from` merges nothing: new processes find the other job's files, as the manual says. The test is `tests/data/test_files_from_another_job.py`.
