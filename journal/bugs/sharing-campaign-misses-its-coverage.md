# The `--sharing` campaign can miss its faults on shared cores

Status: open

**Found by** the campaign, with seeds 4102, 9103 and 9108. [The runs since.](../real-clusters-after-the-switch.md#with-overtime-for-shared-cores)

**Cause.** Among so many faults a job with default limits has no slack, and such a job is meant to share late or not at all. So few workers wait for a core, and some kinds of fault find no victim.
The Python job that really computes has a fixed-size time of about a second in all, so even at a stretch of 4 it has none.

**Tried.** Pricing sharing by measured moves [changed simulated bills by about 1%, and made one job later](../real-clusters-after-the-switch.md#coverage-that-was-left-to-chance).

The storm now goes on, up to twice its faults, until each kind has struck. Giving the jobs slack made every kind strike in one run. A reviewer (a model) judged that workload to be weaker,
so it is under `--slack`, and plain `--sharing` keeps its first one. `--head-start` is gone.

**Also open.** Any mode can miss its demand that half of the faults strike in mid-handoff. Faults on the cloud, the controllers and the stores come by the clock, and on a busy host about a third of the aimed ones miss.

**Test.** `tests/known_issues/test_campaign.py` asks the policy about one such job.
