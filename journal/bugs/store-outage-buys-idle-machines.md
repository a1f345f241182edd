# Machines were billed empty for a job that waited for the store

Status: fixed

**Found by** an independent tester (a model)

**Cause.** A broken job now [waits for a store that is down](late-store-loses-unrecorded-work.md), and its whole size still counted as
needed.

**Fix.** Meanwhile it counts only for the machines that it still has. Its quota stays reserved. The cost is a boot once the store is back.

**Test.** `tests/control/test_pool_limits.py::test_no_machine_is_kept_empty_for_a_broken_job_while_it_waits_for_the_store`.
