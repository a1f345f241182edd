# An older job that repeats from `setup` had its printed lines twice

Status: fixed

**Found by** an independent tester (a model). A job of 0.5.0 that printed 100 lines, and was suspended for the upgrade, had 121 to 131 in `logs`.

**Cause.** Up to 0.5.0, what a job printed was kept only in its log, as its tasks' lines. The repeat prints them again as its ranks', and nothing replaced the first ones.

**Fix.** When an older checkpoint is set aside, `JobLog.drop_older_output` takes the tasks' lines out of the log, and a remark says so. Other remarks and ranks' lines stay.

**Cost.** The first run's lines are gone even if the repeat is cancelled before it has printed them again. So is what a task's own process had printed until then.

**Test.** `test_lines_that_an_older_release_logged_give_way_to_those_of_the_repeat` in `tests/control/test_replays.py`.
