# `--from` and `check` pass wrong jobs

Status: open

**Found by** independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `--from` set a `dataclass(slots=True)` back to its defaults, and completed with 13.026 for 8.784. It dropped attributes of `block` too. | Only `vars(job)` was watched. | So are slots, the block, and the precision and rounding of `decimal`. |
| `check` passed unseeded numbers and a false `state_only` whose effects went to a file. | Files gave at most a warning, and none if two plain runs differed too. | Files are compared in every run. If plain runs differ, two more run with all generators seeded, and the check fails if those agree. |
| `check` passed an input that a cluster would not get. | Its blocks could open any file. | They get only the inputs that the trial build made. |
| `check` ignored a job file's `python`. | The key was not passed on. | The command repeats itself in that Python. |

Three things remained. Two of them were taken for no bugs.

**`check` only named a file that follows the clock.** A log of the time taken and an answer drawn from the clock can have the same bytes, so no rule can tell them apart.
It also sorted a file's lines before comparing them, which passed a shuffled list, and it overlooked a file that only the moved run had written.

Now any file whose bytes differ fails the check, unless `--varies` names it. That holds for programs too. The cost is one option for a solver that writes times into its log, and the failure prints that option.
The three further runs that told a generator from the clock are gone. One repeat remains, and only chooses the hint.

**`--from` drops what a job has kept within an installed package.** So does any restart file under `mpiexec`. `--from` promises only states and files, and says so at each use.
A prototype compared the plain globals of all loaded packages round eight right calls of SciPy, h5py and Numba. It found a tally, but also four of Numba's own, among them the counter `_unique_var_count`.
Leaving out private names would pass those eight, and miss any private tally. Each look took 45 to 136 ms on a busy host, which every rank would pay at every save. It was not kept.

**A stopped job's gzip file lacks its end.** That does not exist until the file is closed, as after a kill under `mpiexec`. Closing it at a save would change the file of a job that goes on.

The [manual](../../docs/jobs.md#starting-from-another-job) states both.

**Tests.** `tests/rank/test_variables.py`, `tests/job/test_check.py`, `tests/launcher/test_local.py` and `tests/live/test_needs.py`.

**Open again.** An independent tester (a model) noted that both remain unnoticed, and we reproduced them: a package's tally begins again under `--from`, and a stopped job's gzip file has no end.

**The gzip file is no bug.** Two engineers (models) ran it under MPICH 5.0.2. One sent SIGTERM to the rank, and one to `mpiexec`, three times. The file never had its end.

**Another attempt at the tally** looked only for new public names in loaded packages, which took 29 ms (one run). It found the test's tally, and passed right calls of SciPy, h5py and Numba. But it took the lazy
`concurrent.futures.ThreadPoolExecutor` for one, and missed a changed value and NumPy's settings. It was not kept. The expected failure is in `tests/known_issues/test_other_answers.py`.
