# A repeated `down` said again that it had terminated a machine

Status: fixed

**Found by** an independent tester (a model), on a mock EC2 with a dead controller.

**Cause.** With no controller the ledger does not learn of a machine's end. `down` counted each of its machines that EC2 agreed to terminate,
and EC2 agrees for one that has ended.

**Fix.** `down` first asks the cloud which of them have ended, and does not count those. It still terminates them all.

**Test.** `test_a_repeated_down_does_not_count_a_machine_that_had_already_ended`.
