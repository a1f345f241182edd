# A job that is preempted often never saves

Status: open

**Found by** an independent tester (a model), from what [the design](../spot-notices.md#an-upload-that-outlasts-the-notice) admits. It has been reproduced in the simulation.

**How it shows.** A job whose upload takes 200 s gets a notice every 150 s. It moves each time with no rollback, but has no checkpoint after 750 s, so a crash would lose all its work.

**Cause.** An upload that would outlast the notice is given up.

**Tried.** Giving the upload up at once, or at half of the notice, so that the next begins sooner: the job still saved nothing in 750 s. Holding on until 95% of the notice saved nothing either, and cost three rollbacks.

**Not built.** The part could be handed to a worker that stays. By reading, that helps only if the upload can go on where it stopped, since that worker may be the next to go. Fast copies cover the job meanwhile.

**Test.** `tests/known_issues/test_remainders.py`.
