# Renames of a folder with a hard link made a rank ever slower

Status: fixed

**Found by** an independent tester (a model). Seventeen rounds of moving such a folder into another and out again took 20 s, and now takes 0.3 s (one run).

**Cause.** The tracer keeps the names that a linked file may have, and those whose inode the rank has seen. A rename added the new ones and dropped none, since it may fail, so their number could double each time.

**Fix.** A rename first drops those that are gone (of a linked file, once it has over 64), unless another of the rank's calls is under way.

**Cost.** It was not measured.

**Test.** `tests/snapshot/test_renamed_links.py`.
