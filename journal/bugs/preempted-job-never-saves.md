# A job that is preempted often never saves

Status: fixed

**Found by** an independent tester (a model), from what [the design](../spot-notices.md#an-upload-that-outlasts-the-notice) admits. It has been reproduced in the simulation.

**How it shows.** A job whose upload takes 200 s gets a notice every 150 s. It moves each time with no rollback, but has no checkpoint after 750 s, so a crash would lose all its work.

**Cause.** An upload that would outlast the notice is given up.

**Tried.** Giving the upload up at once, or at half of the notice, so that the next begins sooner: the job still saved nothing in 750 s. Holding on until 95% of the notice saved nothing either, and cost three rollbacks.

**Fix.** A worker that leaves [passes its upload on](../saves-outlive-workers.md) to one that stays, with the list of the chunks that are stored. The job above now saves after little more than the 200 s of its upload.

**Cost.** The ranks cross the network once more, and the two chunks that were on their way are sent again. A machine that vanishes with no notice still ends the attempt, and the save with it.

**Tests.** `tests/sim/test_slow_store.py`, `tests/runtime/test_passing_on.py` and `tests/store/test_progress.py`.
