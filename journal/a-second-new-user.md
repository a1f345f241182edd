# The new user's trial, repeated

The first trial as a new user led to [`batch`](batch.md), [`attach`](attaching.md), [the forecast](forecasting-the-bill.md), [sweeps](sweeps-and-large-cases.md) and [shipped environments](shipping-environments.md).
A model that had written none of them repeated it with the manual's commands, though it had read some of the source by then. It used OpenFOAM 2412 from conda-forge and Debian's LAMMPS, on two cores of a busy host.

| tried | outcome | its test |
| --- | --- | --- |
| Watch and steer `damBreak` | Time folders came while it ran. `put` of `stopAt writeNow` ended it, and `reconstructPar` worked in the folder. | `tests/live/test_put.py` |
| Its stock `Allrun-parallel`, on two subdomains; a Slurm script for LAMMPS | All files but the logs were those of a plain run. OpenFOAM took 24 s, against 15. | `tests/cli/test_batch.py` |
| `estimate` of LAMMPS | It computes for 77% of its time, and waits too often to lend. | `tests/cli/test_estimate.py` |
| A second job on a host of four slots, beside one that needs 1.1 | With `admit_by_load`, a job of two workers started after 4 minutes 15 s. | `tests/live/test_admitting_by_load.py` |
| A hangup, and `attach` | The log had each of 333 steps once. | `tests/programs/test_attach.py` |
| Mesh, solve and reconstruct with `--files-from` | The fields were those of a plain run. | `tests/live/test_sweeps_and_chains.py` |
| 50 cases; a case of 500,000 files | The sweep is timed below. The case took 16 s to submit, and 97 s to start and count its files. | the same |
| The conda environment of 1.1 GB, on a host that lacked it | The same fields, in 20 s the first time and 10 s the second. | `tests/live/test_environments.py` |

## The second job waits for minutes

The first job shared after 25 s, with room for three cores, so one was free from then on. Its room fell to two only once it had 13 s of slack, which it gained at 0.05 s a second.
A second job of four workers would never start there, since a new job is measured on whole cores. The manual now says so.
We left both rules. [Starting on shared cores, or with less](admitting-by-load.md#the-options-simulated), made simulated jobs late, and a smaller reserve gained nothing on real cores.

## The times

`python -m benchmarks.sweeps --repeats 1`, on four cores of a quiet AMD EPYC VM, which also ran the controller and the jobs. Three runs before the changes below alternated with three after.

| seconds | target | before | after |
| --- | --- | --- | --- |
| Submitting 50 cases, while they run | 5 | 3.17, **5.56,** 3.24 | 2.80, 3.22, 3.31 |
| The same, held back by `--after` | 5 | 2.21, 3.60, 2.24 | 2.10, 2.42, 2.70 |
| Fetching them | 3 | 0.65, 1.16, 0.71 | 0.72, 0.75, 0.73 |
| Submitting 100,000 files | 30 | 4.11, 4.54, 4.62 | 4.29, 4.60, 4.88 |
| Again, with one changed | 5 | 4.08, **5.24,** 4.05 | 4.15, 4.19, 4.21 |
| A tiny run in C (`mpiexec`: 0.11) | 1.2 | 0.60, 1.13, 0.65 | 0.51, 0.60, 0.56 |
| A tiny run in Python, with NumPy (`mpiexec`: 0.32) | 1.2 | 0.93, **1.91,** 1.17 | 0.96, 1.05, **1.29** |
| The run just before that one | 1.2 | 0.99, **2.28, 1.30** | 1.06, 0.99, 1.06 |

The second run before was slow throughout, for no cause that we saw. **So on a quiet host the changes are within the noise,** and the earlier misses came mostly from a busy one.
On two busy cores the sweep now takes 4.4 to 4.7 s while it runs, and 2.5 s held back, where that took 4.7 to 5.5. Four Python ranks take 1.8 s there.

| change | gain by itself, on the busy host |
| --- | --- |
| The search of `/proc` for readers of the command's output is made only if that is a pipe, and is kept for a second | It was made for each job of an array, and took 2.9 s of a profile's 12, among 2,000 processes. |
| A program's submission does not import the tracer | Processor time of `run`, in medians of seven: 0.81 to 0.77 s |
| A package's list of files is searched for a substring before the pattern | 0.77 to 0.69 s |
| The collector is frozen at exit | 0.69 to 0.63 s |
| A higher threshold for the collector | 0.69 to 0.68 s; not kept |

Of a Python run's 1.24 s on two busy cores, the client takes 0.40 before it submits, and the tasks 0.11 to start. Python then takes 0.23 to reach its first line, NumPy 0.31 under the tracer, MPI 0.06, and the end 0.12.
The client still imports NumPy, which is a quarter of its imports. Over a dozen of its modules name it, so we left that.

## What else it found

`batch` read a script as UTF-8 whatever the locale, so with UTF-8 mode off a non-ASCII job name could not be put in a variable. A script is now decoded as file names are.
And a launcher looked its job up by the operator's id, so any other user's script was stopped after its program's own failure. Every test of that had run as the operator.
