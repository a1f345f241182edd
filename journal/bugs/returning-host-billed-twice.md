# A host that returned from a cut was billed twice

Status: fixed

**Found by** an independent tester (a model), who cut a host off for 35 s while its job was cancelled. `ebbtide cost` showed 5 minutes for a host
that was held for 123 s, and 11 for one held for 304 s.

**Cause.** The ledger added the minutes of a machine that was no longer listed to its totals, and forgot it. When the host returned with the
machine, the ledger took it for an orphan, and billed it from its launch again.

**Fix.** The totals also hold what each of the last 256 forgotten machines was billed, and a machine costs only what goes beyond that.
Both figures are in one record, so a change of leader keeps them in step. Earlier records lack the new field, and are read with it empty.

**Later.** A host that returned after 256 other machines had been forgotten was still billed twice, and one large job's end releases that many. A host has one machine at a time, so only its last can
return. Beyond those 256, the totals now keep one bill for each host.

**Cost and limit.** The record of the totals grows by one short entry for each of those machines, and in a large cluster for each host. It has room for the 4,096 hosts that served last.
Bills already recorded are not corrected.

**Test.** `test_a_forgotten_machine_that_is_listed_again_is_billed_once_for_each_minute`, which showed 10 minutes for 6 without the fix, and
`test_a_host_that_returns_after_many_other_machines_have_gone_is_billed_once`.
