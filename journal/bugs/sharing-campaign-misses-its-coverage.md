# The `--sharing` campaign can miss its faults on shared cores

Status: open

**Found by** the campaign, with seeds 4102, 9103 and 9108. It was then given three long jobs with a head start, which a reviewer (a model) judged to be easier.
Plain `--sharing` has its first workload again, and `--head-start` gives the easier one. [The runs since.](../real-clusters-after-the-switch.md#with-lanes-for-saves)

**Cause.** Among so many faults a job with default limits has no slack. It then shares only after 30 times its start, and most have ended by then.
So few workers wait for a core, and some kinds of fault find no victim. Seed 9307 missed faults on floating ranks instead, and we did not find why.

**Also open.** `--large` has yet to pass. Its last run was ended for want of disk, with nothing wrong in 211 faults.

**Tried.** Pricing sharing by measured moves [changed simulated bills by about 1%, and made one job later](../real-clusters-after-the-switch.md#coverage-that-was-left-to-chance).

**Test.** `tests/known_issues/test_campaign.py` asks the policy about one such job.
