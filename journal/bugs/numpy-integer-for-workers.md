# `Client.submit` refuses a NumPy integer for `workers`

Status: open

**Found by** an independent tester (a model).

**Cause.** The options are checked against Python's own types. No fix was tried.

**Test.** `tests/known_issues/test_client.py`.
