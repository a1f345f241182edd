# Files come back otherwise than after `mpiexec`, and nothing is said

Status: partly fixed

**Found by** an independent tester (a model). Each time `run` exited with 0.

| How it showed | Cause | Now |
| --- | --- | --- |
| Two overlapping runs appended the same line to a file, and one line was dropped. | A changed file that equalled the job's was passed over. | It is named, like any file that has changed meanwhile. |
| The directory was renamed during the run. The files came to a new folder of the old name. | Missing folders are made. | That is named, and the status is 74. |
| `.ebbtideignore` listed `out/`, and the script began with `rm -rf out`. An earlier run's files stayed among the new ones. | The job had no `out` to remove. | The folder is named, but they stay, and the status is 0. |

**Still open.** In the last case the job's files look the same as after `mkdir -p out`, which rightly adds to the folder. So status 74 would fail right jobs, and removing the files could destroy results.
An ignored file that the script removes with `rm -f` stays too, and is not named. Telling the two apart needs a record of removals that found nothing, which was not built.

**Cost.** One listing of each unshipped folder that the job has made too.

**Test.** `tests/programs/test_returns.py`. What is left is in `tests/known_issues/test_clients.py`.
