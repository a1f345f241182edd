# A machine that a job had left stayed on while no controller ran

Status: fixed

**Found by** an independent tester (a model), who killed the only controller in the middle of a shrink.

**How it shows.** The job handed off its blocks and ran on one machine. The emptied one was billed for as long as the job made progress.

**Cause.** There were two.

- A worker that owns nothing lives until a controller dismisses it. Its agent asked the coordinator when the job had last made progress, and renewed its lease on any answer.
- A coordinator handed over only once its checkpoints were recorded. With no controller that never happened, so it kept its otherwise empty machine on.

The simulation missed both. Its agents never asked, and its judge counted any task of a live attempt as serving it.

**Fix.** The answer lists the tasks that the job needs, and an agent renews its lease only if it has one of them. With no controller, a coordinator passes its unrecorded
checkpoints and its directive to its successor. The simulation's agents ask as real ones do, and the judge counts only tasks that have blocks, owe something or are in charge.

**Test.** `test_with_no_controller_a_machine_that_a_job_has_left_ends_within_two_minutes` in `tests/sim/test_scenarios.py`. Without the first fix the judge reports the leak.

**Cost.** It was not measured, beyond any figures above.
