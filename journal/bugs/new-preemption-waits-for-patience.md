# A preempted machine's replacement was launched 20 s late

Status: fixed

**Found by** an independent tester (a model). A notice of 120 s outlasted an 88 s boot and the move, and the job was still rolled back.

**Cause.** Enough cores were free in total, but in fractions. For that case a launch waits 20 s, to see whether other jobs make room.

**Fix.** Workers on a preempted machine that have nowhere to go get machines at once. The pool does not shrink meanwhile: our first version
released the new machine as surplus in the moment that it came up.

Starts and recoveries had the same wait, which broke the promise of a start within 10 s and a boot: `desk` on machines of 4 cores showed it.
They now get machines in the same way.

**Cost.** Sometimes a machine that would not have been needed.

**Test.** `tests/scheduler/test_quota.py::test_a_preempted_machine_is_replaced_at_once_where_the_free_cores_are_in_fractions`, and the test after it.
