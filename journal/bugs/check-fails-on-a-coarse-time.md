# `check` failed on a time in whole seconds

Status: fixed

**How it showed.** `ebbtide check` said that moving LAMMPS had changed its output. The only difference was `Total wall time: 0:00:09` in place of `0:00:04`.

**Cause.** A line was left out only if it differed between undisturbed runs. Those take about equally long, so a coarse time agrees in all of them, while the disturbed run always takes longer.

| option | verdict |
| --- | --- |
| Know times by their words or their form | A guess, and `time = 0:10` may be a simulated time. |
| Repeat more often | On a quiet host the time never differs. |
| Slow a run down with checkpoints | That would excuse whatever a checkpoint breaks. |
| **Run once more, and only pause the ranks** | Chosen. What a mere delay changes was not changed by a move. |

**Rule.** If lines remain that differ only in their numbers, the program runs once more, and its ranks are stopped for 1.1 s about eight times. Such a line is left out, and listed, if that changes the same numbers. `0:01:30` counts as one. Files and statuses are never excused in this way.

**Cost.** One run and about 9 s more, for a check that would otherwise have failed. A time in whole minutes can still count as a difference.

**Tests.** `tests/programs/test_check_timings.py`.
