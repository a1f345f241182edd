# Undoing an earlier release's rename lost the file's owner

Status: fixed

**Found by** its author (a model), from a lead. It was shown with a present journal from which the newer records were removed.

**Cause.** The journal of ed243df4 has neither a file's owner nor the name from which it came. So the file returned as a copy, which belonged to the cluster's user.

**Fix.** The renamed file is found by its inode, and gives the copy its owner and access list. So do the renamed folders above it. A folder with no file below it cannot be found so, and such a journal has nothing else on it.

**Cost.** The undo of a rename reads the file's owner and attributes. That was not timed.

**Test.** `test_a_rename_in_the_journal_of_an_earlier_release_is_undone_with_its_owners` in `tests/directory/test_others_data.py`.
