# Garage can list a deleted job's keys for minutes

Status: open

**Found by** the fault campaign (seed 9324), which ended with four keys of two deleted jobs in Garage's listing. Their deletion had been asked for 126 and 76 s earlier, after the last fault.

**Likely cause.** A node that fails to apply a deletion keeps its old row. Listings show that row, since each node leaves out its deletions before the answers are merged.
One node logged "database is locked" during the second deletion. We locked one real node's database for 7 s around a deletion, twice. The key was listed afterwards both times, and the first time for the whole 16 s that we watched.
It could not be read, and the attempt to read it removed it from the listing. The store's contract allows such a key to linger only [for a moment](../garage-returning-node.md#a-listing-can-lag-a-deletion).

**Not proved.** That run's stores were removed before anyone tried to read the four keys, so they may have been real objects. We did not find what had locked the database.
The campaign's message now says how many such keys can be read.

**Tried.** No fix of the system, for want of time. A check that read such keys first, and failed only if they existed or stayed listed, was dropped: a reviewer (a model) judged it less strict.
Listing from the nodes' own tables, as is done while a node catches up, or reading each key back after a job's erasure, might do.

**Test.** `tests/known_issues/test_stores.py::test_a_deleted_key_is_not_listed_though_one_garage_node_has_missed_the_deletion` puts one node's old row back.
