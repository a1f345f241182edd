# Garage takes too few objects a second for a large fleet

Status: open

**Found by** [a rehearsal on 45 machines](../separate-hosts.md). Saves of 40 KB a worker took 2 to 10 s on three Garage hosts that were under a fifth busy. The store took at most 440 workers' saves in 10 s.
Nothing was lost. Jobs made fast copies meanwhile, and their final saves took up to 10 s.

**Causes.** Each worker stores at least four objects for a save, however little has changed. Garage keeps the rows of all of a bucket's objects on three nodes. And each write asks every node to sync, so each node's launcher works for every write.
By that reasoning, more hosts add room and bandwidth, but no writes a second. We did not try it on more hosts, or find out which limit comes first.

**What would mend it.** Writes that end together could share one round of syncs, as long as it begins after all of them. Several buckets would spread the rows. A machine's workers could share their objects.

**Tests.** `tests/known_issues/test_stores.py::test_writes_that_end_together_do_not_each_ask_every_garage_node_to_sync` counts the syncs. Nothing tests the other two causes.
