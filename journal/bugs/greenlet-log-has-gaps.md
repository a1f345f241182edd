# The log of greenlet blocks has gaps

Status: open

**Cause.** Their output is [not stored with the checkpoints](../whole-log.md). The gaps are marked.

**Test.** `tests/known_issues/test_client.py`, and for a full disk `tests/known_issues/test_controller.py`.
