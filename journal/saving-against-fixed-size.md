# What `cost` compares a job with

**Problem.** `cost` showed no saving. The only figure for fixed size was each job's baseline times its whole machines. A job's
line counts cores, and the bill counts boots and started minutes, so that figure was like neither.

| option | on four jobs of 5 to 17 s, 8 cores a machine | verdict |
| --- | --- | --- |
| A job's line against its whole machines | A job of 2 workers that never shrank would save about 75%. | False: its unused cores are in `(spare)`. |
| The bill against baseline times machines | 3.00 against 0.31: a saving of -871%. | False: fixed size boots and rounds up too. |
| Cores against cores for a job, and a bill against a bill for the total | Jobs that gained nothing show -5 to -8%, which is their overhead. | Kept. |

The second was tried first, with a footnote, in the belief that an estimate which errs against Ebbtide is harmless. On short jobs it is not.
The fixed-size bill now has the mean of the recent boots and the started minute. In `tests/control/test_views.py` a job under `fixed`
is billed 22 machine-minutes against an estimate of 22.

**Periods.** Splitting a job's baseline as its cost is split needs no record, but gives every period the same saving. So the
controller records the baseline as each period begins, which is one write an hour for each job. Jobs from earlier releases are split by cost.

## A scheduler that packs

The total still gave each job machines of its own, so four `fixed` jobs of 2 workers on one machine of 8 "saved" 75%.

| option | four such jobs | one such job | verdict |
| --- | --- | --- | --- |
| Count only each job's cores | 0% | -300% | False: no scheduler can rent a quarter of a machine. |
| Give the rival Ebbtide's own share of spare | 0% | 0% | It would hide the cost of Ebbtide's own churn. |
| Replay all jobs through a packer | 0% | 0% | It is no sum over jobs, and the archive keeps only sums. |
| Charge each job its part of the fewest machines that hold all running jobs' fixed sizes | 0% | 0% | Kept. It is one number in the job's record. |

Only the last was built. A boot and a started minute count only for a job that waited for a boot, since the rival would reuse machines too. It is an ideal packer, with no fragments.

A job of a second or two was "late: 11.95 times", with a saving of -1095%. Starting takes 1 to 4 s, which is the whole allowance of a job of 40 s. So under a minute there is no verdict.
