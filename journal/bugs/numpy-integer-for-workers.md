# `Client.submit` refuses a NumPy integer for `workers`

Status: fixed

**Found by** an independent tester (a model).

**Cause.** The options are checked against Python's own types. Every option and request now converts NumPy's numbers.

**Test.** `tests/live/test_submitters.py`.
