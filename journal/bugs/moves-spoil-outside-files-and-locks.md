# A move or a rollback made up bytes in an outside file, or freed a lock there

Status: open

**Found by** an independent tester (a model), in three ways.

- A program was halfway through a table in `~/.cache` when it was moved, or rolled back past the table's rename. It got an empty file, wrote on at its old offset, and completed with a wrong sum. The good table was replaced too.
- Two jobs added to one total under `flock`, in an `--unsaved` folder. The holder was moved, the waiter took the lock in the gap, and the total was 1 in place of 11.
- A job that had removed its own lock file could never be rolled back, since its checkpoint named that file.

**Cause.** An image named an outside file and assumed the rest. A restore made a missing one anew if it was open only to write, took any file of that name otherwise, and took locks again as if nobody could have had them.

**Fix.** [An image assumes nothing that a restore cannot check](../outside-files-in-images.md), which also has the costs.

**Left.** An image that 0.6.0 or earlier stored has none of those bytes. Its first restore still makes a missing file anew if the rank only writes to it, and still takes its locks again.
Refusing the host would strand every suspended job whose log went with its machine, and nothing in such an image tells a log from a table.

**Test.** `tests/snapshot/test_outside_files.py`, the rollback past a removal on a cluster in `tests/programs/test_unsaved_paths.py`, the case `outside_lock` of `tests/snapshot/states.c`, and the expected failure in `tests/known_issues/test_files.py`.
