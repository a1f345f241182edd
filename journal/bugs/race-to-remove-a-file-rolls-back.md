# A job rolled back when one rank removed a file that another was about to write

Status: fixed

**Found by** an independent tester (a model). Three ranks that wrote and removed one marker had 17 rollbacks in 90 s.

**Cause.** The journal opened the file by its name several times, and took its absence for a fault.

**Fix.** It opens the file once. If it has gone, whoever removed it has kept it.

**Cost.** It was not measured.

**Test.** `tests/directory/test_own_tree.py`.
