# On a cluster file system, a move parts a removed file that ranks have agreed on through other files

Status: open

**Found by** its author (a model). A rank makes a file with `O_EXCL`, learns from another file that a rank on another host has opened it, and removes it.

**Cause.** Nothing shows whether another host holds a file. One that is removed with no message received is [taken for the rank's own](../what-a-mapping-holds.md#other-names-and-other-hosts).

**Left.** Reads are not traced in shared mode, so these calls are those of `tmpfile`. To refuse them all would leave every job with such a scratch file unsaved.

**Test.** `tests/known_issues/test_files.py`.
