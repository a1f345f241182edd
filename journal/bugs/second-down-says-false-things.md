# The second of two `down`s at once said that no controller had answered

Status: fixed

**Found by** an independent tester (a model). With `--erase`, we then saw it fail over the missing `deployment.json`.

**Cause.** It looked at the cluster before it waited for its turn.

**Fix.** It looks once it holds the lock.

**Test.** `tests/cluster/test_lifecycle.py::test_a_down_that_has_waited_for_another_says_nothing_false`.
