# A rollback gave a file elsewhere another owner, and no access list

Status: fixed

**Found by** an independent tester (a model). A file that the job had only renamed could afterwards be read by its whole group. An ordinary user's cluster could undo neither read-only output nor an append to a colleague's file.

**Cause.** The undo made a new file with only the old mode and time. It changed contents before modes, and set times that only an owner may set.

**Fix.** A renamed file or folder is renamed back. A removed one gets its owner, group and extended attributes as far as the cluster's user may give them.
If its group cannot be kept, the new group gets no more than everybody has. What is read-only is opened for the undo. Where a time cannot be set, the new state is recorded as standing for the old.

**Cost.** One more synced record for each outside file that is removed or gets other attributes. That was not timed.

**Test.** `tests/directory/test_others_data.py`.
