# A deletion in a half-copied store took other jobs' libraries

Status: partly fixed

**Found by** an independent tester (a model), as a lead. We reproduced it on the store's own code: with `mapped/users/` not yet copied, the end of one job deleted a pack that another's checkpoint needs.

**Cause.** A pack goes with its last entry, and an entry that is still on its way looks like none.

**Fix.** The leader names the newest checkpoint of each job in its records that is older than the store's mark. Before a pack is deleted, those are read. A job that needs the pack, or whose checkpoint
cannot be read yet, is entered as its user, so the pack goes with that job.

**Cost.** In a copied or upgraded store, deleting a pack first reads those jobs' image indexes. Any other store has no such jobs.

**Still open.** A failed or cancelled job that is archived can be resumed too, but the leader has no record of it, and the catalogue may be half copied itself. The source of the copy still has the pack.

**Tests.** `tests/store/test_mapped_files.py::test_a_deletion_in_a_half_copied_store_spares_the_libraries_of_older_jobs` and `tests/control/test_copied_store.py`; for the open part, `tests/known_issues/test_stores.py`.
