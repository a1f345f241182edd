# `down` converted an earlier release's records

Status: fixed

**Found by** an independent tester (a model), as a question. On EC2, or with the cloud on another host, the `down` of 0.5.0 rewrote the
records of a stopped 0.4.0 cluster. That release could not open them again, though no 0.5.0 controller had started, and there might be no backup yet.

**Cause.** Since [an earlier fix](p1-machines-billed-past-two-minutes.md), a `down` with no controller leads the record store to read the ledger.
The first leader converts the store.

**Fix.** `down` first looks at the store's format, which writes nothing, and leaves an older store alone. The settings' format would not do,
since `serve` upgrades the records and keeps the old settings.

**Cost.** Over such records `down` knows no ids, and watches the cloud's listing for 75 s. It [can miss a machine that is listed later](p1-machines-billed-past-two-minutes.md).

**Test.** `test_down_with_no_controller_leaves_the_records_as_the_earlier_release_can_open_them`, and
`test_another_format_is_told_without_converting_it`.
