# The fault campaign missed its checks of coverage

Status: fixed

**Found by** the campaign: `--sharing` with seeds 4102, 9103, 9108, 9309 and 9316, among others, and the plain mode with 9311. No answer was wrong.
[All the runs.](../real-clusters-after-the-switch.md#with-an-opening)

**Cause.** The test was wrong. It demanded moments that it did nothing to bring about, and that the system rightly may never offer.

| demanded | why it could be missed | first fix |
| --- | --- | --- |
| Faults on workers that hold or await a shared core | A job without slack shares only after 30 times its start, and faults leave no job any slack. With a head start of 180 s, one job of three shared in time (9317). | In an opening, a client pins three long jobs wide until they are ahead of their time, and unpins them. They have the default limits, and 4 workers. |
| A fault on a Python job's floating ranks | That job earned the slack to share about 3 s before it ended (9317), or never. | The first such job has the same limits, starts in the opening, and computes ten times as long in each step, until a minute after the opening. |
| Each kind of fault on shared cores | The lane rested up to 10 s after each, while other faults made the jobs late. A late job claims a core for each worker, so none waits. | The rarest kinds come first. Until each has struck, only its victim is given rest. |
| A holder loses its core | That needs another job's worker to wait for a whole turn. Only four holders were paused in 600 faults (9316). | A lane pauses holders for whose cores another job waits, until one has lost its core. |
| Each kind of fault on floating ranks | After one fault each, neither computing job was found floating again (9325). | The two pauses come first, and the kills can follow after a second at most. The other lanes wait up to 10 s for these, and for the lost core. |
| Half of the faults strike in mid-handoff | On a busy host handoffs are fewer and harder to hit, while faults on the cloud and the controllers come by the clock (9311). | While the share is under 54%, a lane strikes a worker as soon as its coordinator begins a handoff. |

The faults of the two new lanes come besides `--faults`, and count among those of which half must strike in mid-handoff. Every demanded fault strikes after the opening.
No limit has changed, and the other jobs are as before. `--slack` and the overtime of up to twice the faults are gone.

**Review.** A model that had not written this judged it as strict in all checks of answers, and weaker in three points of coverage. Two are mended: sharing is counted only from the first fault,
and a coordinator, a machine and a controller must each be struck in mid-handoff. The third follows.

**What it does not show.** No job with default limits need come to share unaided, since the opening's long jobs count. One short job did in 9318 and none in 9319, where earlier runs had up to ten.
No promise says that it must, but faults on shared cores then have few victims: seed 9325 missed two kinds. The expected failure shows that such a job does not share.

**Not yet shown.** The last change, to the faults on floating ranks, was tried only for the start of one run (9326).

**Tried.** Pricing sharing by measured moves [changed simulated bills by about 1%, and made one job later](../real-clusters-after-the-switch.md#coverage-that-was-left-to-chance).
A stretch of 8 or 100 made every kind strike, but a reviewer (a model) judged that workload to be weaker.

**Fix.** Under steering by load a job shares as soon as it has been measured. It needs no slack for that if it has spare ranks, as the campaign's Python jobs do.
So the opening is gone, with its pins and its heavy job, and faults begin at once. The lanes that aim at shared cores stay, and so does each demand.
The leader is now struck as a job begins or stops sharing, since no claim changes. In two runs on six overloaded cores, with the embedded stores, 9 and 12 jobs came
to share unaided, and every kind of fault on shared cores struck. Seed 2, with 300 faults, met every other demand too.

**Cost.** None. Timing is real, so a shorter run can still miss a demand. Seed 1, with 120 faults, struck no controller in mid-handoff, and no client started from a job.

**Tests.** `tests/campaign/test_storm.py`, `tests/autoscale/test_adaptive.py`, and the campaign itself.
