# Private mode misses a write through another hard link

Status: open

**Found by** an independent tester (a model). With no shared folder, rank 0 made a hard link to a shipped file and wrote by the new name. Rank 1 then read the old contents by the first name, and the job completed.

**Cause.** A rank's notes are kept by name, and a write is noted only under the name that it has used.

**Left.** No fix has been tried. A write would have to be noted, and announced, under every name that the file has in the rank's tree.

**Test.** `tests/known_issues/test_private_directories.py`.
