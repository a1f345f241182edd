# A claim was held back beside an empty machine

Status: fixed

**Found by** random requests and faults on a live cluster

**Cause.** The balancer moved no worker to a machine that any job suspects. But such a machine is not replaced, and its cores count, so
nothing was launched either. We read this cause from the code; the test shows the same wait.

**Fix.** While a claim is held back, the balancer uses suspect machines too. It still avoids those that are barred.

**Test.** `tests/scheduler/test_quota.py::test_a_claim_that_is_held_back_uses_an_empty_machine_on_which_a_worker_has_died`.
