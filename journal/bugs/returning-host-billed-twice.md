# A host that returned from a cut was billed twice

Status: fixed

**Found by** an independent tester (a model), who cut a host off for 35 s while its job was cancelled. `ebbtide cost` showed 5 minutes for a host
that was held for 123 s, and 11 for one held for 304 s.

**Cause.** The ledger added the minutes of a machine that was no longer listed to its totals, and forgot it. When the host returned with the
machine, the ledger took it for an orphan, and billed it from its launch again.

**Fix.** The totals also hold what each of the last 256 forgotten machines was billed, and a machine costs only what goes beyond that.
Both figures are in one record, so a change of leader keeps them in step. Earlier records lack the new field, and are read with it empty.

**Cost and limit.** The record of the totals grows by one short entry for each of those machines. To bound it, older entries are dropped:
a machine that returns after 256 others have been forgotten is billed from its launch again. Bills already recorded are not corrected.

**Test.** `test_a_forgotten_machine_that_is_listed_again_is_billed_once_for_each_minute`, which showed 10 minutes for 6 without the fix.
