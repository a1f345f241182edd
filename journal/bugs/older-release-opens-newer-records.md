# An older release ran the jobs of a newer one wrongly

Status: fixed

**Found by** an independent tester (a model), who went back to ed243df4. A queued program ran in an empty directory, and completed with a wrong answer.

**Cause.** Specs, records and checkpoints had gained fields that an older reader passes over, and no format had been raised.

**Fix.** The controller's records have format 4. Every leader writes one at once, so an older controller refuses the store.

**Cost.** Going back takes the backup from before the upgrade.

**Test.** The last test of `tests/upgrade/test_stored_specs.py`.
