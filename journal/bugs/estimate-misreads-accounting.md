# `estimate` refuses or misreads ordinary accounting

Status: open

**Found by** an independent tester (a model). Each part takes only plain use.

| how it shows | cause | proposed fix |
| --- | --- | --- |
| A job that two joined outputs list is billed twice: 72 machine-minutes for 42. | `read_sacct` skips only a repeated heading. | Merge by job and start. |
| The jobs of several files seem to run at once. | Each file's first job is moved to the time 0. | Keep one clock for all. |
| A job that ran while the clocks went back refuses the whole file. | `sacct` prints local times, so it seems to end before its start. | Leave it out, and count it. |

**Fixed so far.** A minute with no job gave a `TypeError`, since `forecast` passed a NumPy number to the simulated clock. It is now converted, and `tests/cli/test_estimate.py` has the case.

**Test.** Expected to fail, in `tests/known_issues/test_estimates.py`.
