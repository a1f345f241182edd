# `up` waited two minutes for a store that had stopped for the operator

Status: fixed

**Found by** a model, which saw `up` take 112 s to name etcd's empty disks.

**Cause.** `up` gives each member 90 s to become ready, though the members had already said that only the operator could help.

**Fix.** `up` fails at once, with the same cause, if every member of a store says so. One member's word is not enough, since the others may just have been told to accept the loss.
So two empty disks of Garage beside a sound one still get the 90 s.

**Cost.** No more work on a start that succeeds.

**Test.** `tests/cluster/test_own_stores.py::test_an_etcd_that_has_lost_everything_is_not_taken_for_a_new_one`.
