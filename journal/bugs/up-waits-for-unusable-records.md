# `up` waited 90 s for records that no controller could use

Status: fixed

**Found by** an independent tester (a model), as a lead. With the SQLite file cut short, emptied, overwritten, or damaged in both copies of one record, `up` failed only after 95 s.

**Cause.** A controller tries again each second, so that an operator can put the records back under it. `up` could not tell that from a slow start.

**Fix.** Records that are damaged, of a later format, another cluster's or gone from etcd raise an error of their own kind. `/health` shows it, and `up` stops with that cause once every controller does.

**Test.** `tests/cluster/test_own_stores.py::test_up_does_not_wait_for_records_that_no_controller_can_use`.
