# The log of greenlet blocks has gaps

Status: fixed

**Cause.** Their output is [not stored with the checkpoints](../whole-log.md). The gaps are marked.

**Fix.** Every block is now a process, whose output is saved with the checkpoints. A remark of the controller's can still be lost if the leader
crashes while the record store is nearly full, and the log now marks that gap.

**Test.** `tests/live/test_logs.py`, and for a full disk `tests/control/test_logs.py`.

**Cost.** It was not measured, beyond any figures above.
