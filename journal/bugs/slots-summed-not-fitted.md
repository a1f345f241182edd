# Slots were summed, with no check that workers fit

Status: open

**Found by** independent testers (models). Jobs with several slots a worker never started or recovered at the quota, took one boot for each missing machine, or left bought machines empty. Jobs were preempted in vain, or did not yield; the cores that a preemption freed were lent to another job; and a job that started on spare cores blocked the one that it had passed. A cap of a million machines stalled the controller.

**Cause.** Admission, preemption, buying and recovery each added up reserved slots. None knew on which machines those were, or which were lent.

**Test.** `tests/known_issues/test_fit.py`
