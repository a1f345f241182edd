# Files that a job had removed came back after a move or a resume

Status: fixed, except outside the working directory

**Found by** an independent tester (a model). A generator of file operations found the variants.

**How it showed.** A shipped file, or one that a program made in the constructor, was back after a step had removed or renamed it. So was
a folder that a block had left on an earlier worker. Some were only fetched: each worker's first build passes for block 0's, and leaves its files.

**Cause.** A block recorded only the removal of what Python had opened in its own build.

**Fix.** A worker lists each path that other workers may have, and that a hook has removed (`absences.py`). The entry goes with the blocks
and into checkpoints. It removes or hides only versions to which no hook has added anything. A build is lent the shipped files that
are gone, so it finds what the first did. A block that returns clears away what it left and did not bring back.

**Left.** Elsewhere, a rebuild makes a removed file again until its block arrives, and a new worker's first build makes block 0's for good. Removing
those could take a file that the real block 0 has just found, and a stand-in would not show in the build's listings.

**Test.** `tests/data/test_drawn_operations.py`, and `MadeByProgram` and `Consumed` in `tests/data/ordinary_files.py`. What is left:
`test_a_new_workers_build_does_not_bring_back_a_file_elsewhere`.
