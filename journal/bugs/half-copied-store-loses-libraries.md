# A deletion in a half-copied store took other jobs' libraries

Status: fixed

**Found by** an independent tester (a model), as a lead. We reproduced it on the store's own code: with `mapped/users/` not yet copied, the end of one job deleted a pack that another's checkpoint needs.

**Cause.** A pack goes with its last entry, and an entry that is still on its way looks like none. A first fix covered only the jobs in the records, though a failed or cancelled job that is archived can be resumed too.

**Fix.** Before a leader first deletes a pack, it reads the newest checkpoint of every job that is older than the store's mark and may run again, archived or not, and writes any entry that is missing.
If one of those jobs cannot be read yet, it becomes the pack's user, so the pack goes with that job. If the catalogue cannot be read, or misses jobs, the pack stays.

**Cost.** In a copied or upgraded store, each leader reads the catalogue's older part and those jobs' image indexes once, or at each such deletion until all can be read. It was not timed.
A pack that stayed for want of the catalogue goes only with the next job that maps the same files.

**Tests.** `tests/store/test_mapped_files.py::test_a_deletion_in_a_half_copied_store_spares_the_libraries_of_older_jobs`, and `test_a_deletion_in_a_half_copied_store_spares_the_libraries_of_a_cancelled_job` with the test after it.
