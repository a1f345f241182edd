# Files were lost that a rank made in a folder while another renamed it

Status: fixed

**Found by** an independent tester (a model). About 100 of 1,500 frames never came back, and `run` exited with 0. The reverse race was taken for a cleaner.

**Cause.** The renaming worker lists the folder before the call. What others did there meanwhile was recorded only under the old path.

**Fix.** The journal marks both names of a renamed folder, and the next save looks at everything below them.

**Cost.** Until the next save, [a cleaner](cleaner-takes-one-file.md) is not noticed if it takes the very name on which a call has raced with the rename.

**Test.** `tests/directory/test_own_tree.py`.
