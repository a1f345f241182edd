# A host that woke from a pause deleted a later attempt's checkpoints

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** A host was paused between a save's report and the controller's answer. The job went on elsewhere, started again from `setup`, and was suspended.
The host woke, and the job's new checkpoints were gone.

**Cause.** The answer had waited in the old coordinator's socket, and ordered a sweep. The sweep chose keys by their iteration alone, and the new attempt's were lower.

**Fix.** A sweep spares every key of a later attempt than its own. A coordinator's other deletions already did: each compares attempts, or takes only what its own manifests list.

**Test.** `test_a_coordinator_that_wakes_deletes_nothing_of_a_later_attempt` in `tests/runtime/test_recovery.py`.
