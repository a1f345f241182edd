# The upgrade joined a program's directories, and it lost rows

Status: fixed

**Found by** an independent tester (a model). Under b21e84fa, on a cluster with no shared folder, three ranks had each opened `table.txt` with `"w"` in a directory of their own. The operator set `stores.shared` at the upgrade,
as the changelog says. The job resumed in one directory, and completed with 100 of its 300 rows.

**Cause.** A join stopped only if the ranks held unlike versions of a name at that moment. Empty files, and names that were yet to be made, passed.

**Fix.** A program whose checkpoint has an earlier release's tree for each rank is never joined unasked. It stops at once, with its work kept, and offers `--folders each` and `--folders one`.
Going on with `each` by itself looked kinder. But that release stopped a rank that needed another's file, and today's `each` would let it miss the file in silence, so that too is a guess.

A program that was still queued has no checkpoint to say what it would have got, and no record says whether the cluster had a shared folder. It begins in one directory, as under `mpiexec`, with the guard that Python jobs have:
it stops by name if two ranks overwrite one file.

**Cost.** One `resume --folders` for each such program, even one that writes nothing.

**Test.** `test_programs_keep_a_directory_for_each_rank_when_the_upgrade_brings_a_shared_folder` in `tests/upgrade/test_saved_files.py`.
