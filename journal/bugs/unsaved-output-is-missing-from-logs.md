# Unsaved output beyond 256 KiB is missing from `logs` until the next save

Status: open

**Found by** a model, from what [an earlier fix](unsaved-lines-left-the-log-unmarked.md) admits. It has been reproduced in the controller's core. The gap is marked, and the next save fills it.

**Cause.** Such lines are only in their worker's spool. The controller keeps the newest 256 KiB, and a machine passes on 64 KiB a second.

**No fix was tried.** Workers would have to serve their spools, or store output between saves, which needs new messages. Holding it all would put up to 256 MiB a worker in the leader.

**Test.** `tests/known_issues/test_clients.py`.
