# Folders and links lost their times at a restore

Status: fixed

**Found by** an independent tester (a model). A script that keeps its newest three restart folders removed just those after a resume.

**Cause.** Only regular files had a time in the journal and the listing.

**Fix.** Every entry has one, and a folder is recorded when a name in it changes. Elsewhere a rollback sets back the times of the job's own folders and links.

**Cost.** One more record for each folder in which a name changes between two saves. That was not timed.

**Test.** `tests/directory/test_own_tree.py`.
