# `up` gave up on a Garage with some tens of thousands of objects

Status: fixed

**Found by** an independent tester (a model). Each `up` failed after 90 s, and the next began the same work afresh.

**Cause.** A node checks all its blocks at every start, and `up` allowed a fixed time.

**Fix.** The launcher reports progress, and the 90 s count only time without any. After 20 s, `up` also goes on once a node gives
right answers, and warns that it is still checking. `restart` waits for the whole check, since the next node may be stopped after it.

**Test.** `test_up_waits_for_as_long_as_a_store_member_makes_progress`.
