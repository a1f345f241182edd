# A rank with roomy arrays could not be restored

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** Twelve arrays, each a tenth of the host's memory and hardly used, were saved. Every restore failed with ENOMEM.

**Cause.** The kernel joins neighbouring mappings, and judges each `mmap` by its own size. The restore asked for the joined one.

**Fix.** A restore maps everything with `MAP_NORESERVE`, as it already did for most ranks.

**Test.** `test_arrays_that_together_exceed_the_hosts_memory_are_restored` in `tests/snapshot/test_restorable.py`.
