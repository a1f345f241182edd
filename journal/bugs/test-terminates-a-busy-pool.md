# A test of a pool that reads ahead hung now and then

Status: fixed

**Found by** the project's own tests, on an overloaded host, and again in one of 165 runs under load.

**Cause.** The test's job ended with a task in its pool. Python's own exit then terminated the pool's child, which held the lock of the results' queue, and waited for a thread that needed that lock. The stacks showed that.

**Fix.** The job closes and joins its pool at exit. No limit or assertion changed.

**Test.** `tests/rank/test_inputs_in_children.py`.
