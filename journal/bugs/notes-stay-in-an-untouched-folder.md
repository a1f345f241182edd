# A job that was only fetched elsewhere left its notes in its folder

Status: fixed

**Found by** an independent tester (a model), on the day that the notes came. A driver that submits a program, fetches its files to another folder and compares all files with `mpiexec`'s judged every program wrong, for an extra `.ebbtide-notes`.

**Cause.** A submission starts the notes, and only a last sync into that same folder took them away.

**Fix.** When the owner fetches an ended job elsewhere, notes that no sync has added to move to the home. A sync that was about to open them looks for them again once it has their lock.
Starting the notes only at the first sync would be simpler, but then a folder with no notes could not be told from one whose notes have been deleted.

**Test.** `test_an_ended_job_that_is_only_fetched_elsewhere_leaves_nothing_in_its_folder` and the test after it, in `tests/programs/test_own_folder.py`.
