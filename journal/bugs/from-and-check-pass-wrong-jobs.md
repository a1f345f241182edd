# `--from` and `check` pass wrong jobs

Status: partly fixed

**Found by** independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `--from` set a `dataclass(slots=True)` back to its defaults, and completed with 13.026 for 8.784. It dropped attributes of `block` too. | Only `vars(job)` was watched. | So are slots, the block, and the precision and rounding of `decimal`. |
| `check` passed unseeded numbers and a false `state_only` whose effects went to a file. | Files gave at most a warning, and none if two plain runs differed too. | Files are compared in every run. If plain runs differ, two more run with all generators seeded, and the check fails if those agree. |
| `check` passed an input that a cluster would not get. | Its blocks could open any file. | They get only the inputs that the trial build made. |
| `check` ignored a job file's `python`. | The key was not passed on. | The command repeats itself in that Python. |

**Tests.** `tests/rank/test_variables.py`, `tests/job/test_check.py` and `tests/live/test_needs.py`.

**Still open.** `--from` drops what a job has kept within an installed package, and takes a file whose end was still in a library's buffer, as gzip's is, without that end.
`check` only names a file whose contents follow the clock, since it cannot tell an answer from a log. `tests/known_issues/test_other_starts.py` shows all three.

No rule can mend the first or the last without failing right jobs. Every package fills caches as it is used, and those look like a tally. A log of the time taken and an answer drawn from the clock can have the same bytes.
A prototype compared the plain globals of all loaded packages round eight right calls of SciPy, h5py and Numba. It found the tally, but also four of Numba's own, among them the counter `_unique_var_count`.
Leaving out private names would pass those eight, and miss any private tally. Each look took 45 to 136 ms on a busy host, which every rank would pay at every save. It was not kept.
A gzip stream's end does not exist until it is closed, as after a kill under `mpiexec`; closing it at a save would change the file of a job that goes on.
