# A foreign file in the store crashed every save, and stopped `delete`

Status: fixed

**Found by** independent testers (models), with the `.nfsXXXX` that NFS leaves for an open file that is deleted.

**Cause.** Listings had every file, and their readers parsed every name.

**Fix.** A listing has only valid keys. Sweeps, markers, the catalogue and the records' folder pass over names that do not parse.

**Test.** `test_foreign_files_are_passed_over`, and `test_a_file_systems_own_files_are_not_listed`. On a real cluster,
`test_a_foreign_file_among_the_checkpoints_rolls_nothing_back_and_does_not_stop_delete` in `tests/faults/test_stored_objects.py`.
