# A pin stayed queued while a drain could not go ahead

Status: fixed

**Found by** an independent tester (a model)

**Cause.** The job had the workers and the cores that the pin asked for. Before giving each worker a whole core, the allocator compared the
machine's use with its cores, and a machine that takes no new workers counted as having none.

**Fix.** It takes the machine's cores from the ledger.

**Test.** `tests/scheduler/test_quota.py::test_a_pin_at_the_present_size_gets_its_whole_cores_on_a_machine_that_cannot_be_drained_yet`.

**Cost.** It was not measured, beyond any figures above.
