# `check` failed in a process with over 1,024 open files

Status: fixed

**Found by** the test suite, once: a test of links failed in a process that held 7,000 descriptors, apparently from the simulation's rings.
Its message was lost, so the cause is inferred. The search for the same mistake found it in the supervisor of a job's process.

**Cause.** Both used `select.select`, which refuses a descriptor above 1023. The supervisor gets its channel under the caller's number.

**Fix.** Both use `poll`. The test of links demands what it did before, in the same time.

**Test.** `tests/job/test_many_descriptors.py`.
