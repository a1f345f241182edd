# After an adoption that did not end its attempt, a job never saved again

Status: fixed

**Found by** an independent tester (a model), who killed a leader between adopting a checkpoint and raising the attempt.

**Cause.** The controller recorded the coordinator's newest checkpoint. The coordinator waited to see exactly the older one that it had
offered.

**Fix.** Any recorded checkpoint of the attempt that is at least as late settles the offer.

**Test.** `tests/runtime/test_unrecorded.py::test_saving_goes_on_after_a_controller_has_adopted_a_later_checkpoint_than_the_offer`.
