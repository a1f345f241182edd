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
