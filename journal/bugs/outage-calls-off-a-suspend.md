# An outage of the record store called off an accepted `suspend`

Status: fixed

**Found by** an independent tester (a model)

**Cause.** A suspension waits `suspend_s` for its checkpoint. With no leader nobody could record one, but the clock ran on, so the next
leader's first tick found the suspension overdue.

**Fix.** Time in which no controller led, or in which the leader was paused, does not count.

**Test.** `tests/control/test_outages.py::test_an_outage_does_not_call_off_a_suspension`.

**Cost.** It was not measured, beyond any figures above.
