# A deletion in a half-copied store took an older job's environment

Status: fixed

**Found by** the author of `--environment`, as a suspicion. We reproduced it on the controller's core: with `mapped/users/` not yet copied, deleting a job removed the pack that an older job still needed.

**Cause.** Environments borrowed the test that [guards libraries](half-copied-store-loses-libraries.md), but not the mending behind it. So a pack went once the libraries' entries had been written again, or if no older job had a checkpoint,
though a job needs its environment before it has saved anything. And while any older job was archived, no environment was ever deleted.

**Fix.** In a copied store, when a pack of an environment loses its last user, the leader looks for an older job that names the same hash, in the records and then among the archived jobs that did not complete.
That job inherits the pack, and so does one that cannot be read yet. With none, the pack goes.

Writing the entries again once, as for libraries, was the other option. A job's record names a hash and not a pack, so a pack that arrived after that pass would have had no entry.

**Cost.** One walk of the catalogue's older part for each version of an environment that is deleted. It was not timed.

**Test.** `tests/control/test_copied_store.py::test_a_deletion_in_a_half_copied_store_spares_an_older_jobs_environment_and_no_other`. Before the fix, three of its six cases lost the pack, and three kept one that nobody needed.
