# Runs that append to one table lost each other's rows

Status: fixed

**Found by** independent testers (models), in plain use. The rows were then only in `.ebbtide-kept`, or nowhere, and every command exited with 0.

| What showed it | Why |
| --- | --- |
| Two runs added the same line, with a save between | Equal contents passed for delivered. |
| Fortran's `position='append'` | Only `O_APPEND` counted, and gfortran seeks. |
| A second fetch; a fetch after `submit`, `run --array` or `--files-from`, or with another home | Lines were added only while a file that `run` had left was in the home. |
| `resume` after a failure | The job's whole version took the name. |
| Runs in several folders that ended together | The lock was on the job's folder, and not on the file. |
| A script held the table open, or `tail -f` followed it | The first sync moved the file away, and made another. |
| Each run wrote `> out` and then `>> out` | These were joined, since any append counted. |
| Under Snakemake's `shadow`, two steps wrote into one input | The other's version was kept in the step's folder, which Snakemake deletes. |

**Cause.** The sync guessed what the job had done from how files looked, and the first run to come owned the whole file.

**Fix.** The journal records how each file has grown, and [a job that only appends owns ranges](../runs-that-append-to-one-file.md) of the user's file. A clash that cannot be joined keeps both versions, names them, and gives status 74.
Others' work on a file outside the job's folder is kept beside that file.

**Cost.** Two Fortran runs that make the same new file at once now end with 74, since either may have meant to append. For the times, see [syncing](../syncing.md#the-folder-keeps-its-notes-and-both-are-on-the-disk).

**Tests.** `tests/programs/test_appends.py`, `test_drawn_appends.py` and `test_own_folder.py`, `tests/directory/test_histories.py`, and `tests/upgrade/test_older_notes.py`.
