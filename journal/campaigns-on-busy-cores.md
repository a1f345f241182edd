# Fault campaigns on busy cores

**Problem.** The campaign fails unless it has tried each of about 60 things. With too few cores it tried all but one in run after run, and each time another.
A seed is not drawn again until it passes, so each miss was traced in its history.

## The runs

Each had `--faults 300` and six cores of a host with a load of 100 to 220. No answer was wrong, no check of the audit was broken, and the watch for leaks saw nothing.

| seed | options | code | faults | jobs checked | minutes | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `--sharing --embedded` | 77391f68, edited meanwhile; beside tests | 340 | 17 | 11 | **failed:** no fault struck a program's floating ranks. An edit in `tests/campaign`, which is shipped with each job, also made 12 repeated submissions differ, and they were rightly refused. |
| 2 | | with [the leak's fix](bugs/replaced-attempt-keeps-its-ranks.md); beside tests | 328 | 13 | 11 | **failed:** no fault struck a Python job in a restore. |
| 3 | `--large` | c754c739 | 388 | 14 | 17 | **failed:** no client started from a job. It filled 21 GB. The last refill of Garage took 163 s, of the 180 s allowed. |
| 1 | `--sharing --embedded` | 75eb33e1 | 372 | 24 | 12 | **failed:** no checkpoint was adopted. |
| 2 | | with the first two changes below | 54 | 0 | 2 | **ended** by hand, to give its cores to the next. |
| 1 | `--sharing --embedded` | ce5002c9 | 382 | 25 | 11 | **failed:** no fault struck a program's floating ranks. Ten checkpoints were adopted, and eight jobs started from others. |

## Why each was missed

| demand | cause | change |
| --- | --- | --- |
| A fault in a Python job's restore | Only 9 of those jobs' 72 later attempts had anything to restore, and the lane picked any recovering job. | Two more lanes aim at recovering jobs that have a save, until each kind of job has been struck three times. |
| A client starts from a job | It was drawn at each Python job's end, with a chance of 0.3 or 0.4, and four ended while the faults lasted. | Until one client has done so, each takes its first chance. It must still come before the faults end. |
| A checkpoint is adopted | The outage's victims were listed before the controllers were killed. That took 20 and 9 s, while other lanes killed the listed coordinators. We first suspected a new leader that did not know the tasks' ids yet, but it had led for 24 and 90 s. | The victims are found in the histories, among those that save during the outage. |
| A fault on a program's floating ranks | A job with one rank a core shares only once it has slack, and in two runs of three this one never shared. In the last it was rolled back five times in its first 65 s, and 21 times in all. In the run that met this demand, it was struck afloat after 37 s. Its slack was not recorded. | None, so it can be missed again. More stretch or spare ranks [would be weaker](eased-tests.md). Sparing the program until it has shared once was not tried. |

No demand, limit or job has changed. A model that had not written them read the changes, and judged each as strict.

No mode has passed on six busy cores.

## The final runs, on more cores

Each ran once, with `--faults 300`. The last three shared their host with other checks, at a load of 150 to 315.

| seed | options | code | cores | faults | jobs checked | minutes | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `--sharing --embedded` | 2cf0d909 | 12 | 332 | | | **passed,** after the three failed runs of this seed above. |
| 2 | | 9f67c8e7 | 8 | 324 | 23 | 9 | **passed** |
| 3 | `--large` | 9f67c8e7 | 8 | 349 | 19 | 12 | **failed:** no fault struck a Python job in a later wave. No answer was wrong, and the audit had no complaint. |
| 4 | `--embedded` | 9f67c8e7 | 8 | 237 | 13 | 5 | **ended** by hand when time ran out. No answer was wrong until then, but it was not audited. |

**Still open.** `--large` has not passed on this code, although it had 52 later waves, of 126 s in all. The lane that aims at transfers reaches one only by chance, when it skips some blocks, and does not go on until it has struck one. That is the likely cause, but no change was tried.
