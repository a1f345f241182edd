# A save named a file that went with its machine

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** A job that called `ebbtide.shared` was reported as saved, and rolled back without end once its first machine had gone. `ebbtide
check` passed it.

**Cause.** A mapped or open file that was newer than the rank was saved by name, even in the job's folder on the machine. Simulated machines saw each
other's disks, which hid that. A capture and a restore also had separate ideas of what can be restored.

**Fix.** Such a file is stored by its hash, or goes into the image if the rank can write it. `snapshot/restorable.py` is one check for captures and
restores, and refuses whatever else names that folder. A rank no longer sees the other machines' folders on its host. Hiding them from the workers too
would have put every agent into a namespace, which plain mode cannot do.

**Test.** `test_whatever_becomes_of_a_file_that_is_held_the_rank_is_restored` in `tests/snapshot/test_restorable.py`.
