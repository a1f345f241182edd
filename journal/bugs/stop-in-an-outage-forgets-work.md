# A stop in a store outage gave up work that was stored

Status: fixed

**Found by** an independent tester (a model)

**How it showed.** A job checkpointed with no controller, and then all lost power. The checkpoint volume was not mounted at `up`, so the operator
ran `down`, mounted it and resumed. The job went on from iteration 60, though 277 was stored.

**Cause.** A stop gives up the search for unrecorded checkpoints, and nothing searched again.

**Fix.** The job's record names the attempt that was not searched. A resumed job stays queued until that search is made. This records a checkpoint
of an attempt that has ended, which is safe since no later attempt has had a process. The audit and the simulation's judge allow just that.
The audit at first allowed it after a crash too, which a forged history now rules out.

**Test.** `tests/control/test_saved_work.py::test_a_resume_finds_what_a_stop_in_a_store_outage_could_not`.

**Cost.** It was not measured, beyond any figures above.
