# Slots were summed, with no check that workers fit

Status: fixed

**Found by** independent testers (models). Jobs with several slots a worker never started or recovered at the quota, took one boot for each missing machine, or left bought machines empty. Jobs were preempted in vain, or did not yield; the cores that a preemption freed were lent to another job; and a job that started on spare cores blocked the one that it had passed. A cap of a million machines stalled the controller.

**Cause.** Admission, preemption, buying and recovery each added up reserved slots. None knew on which machines those were, or which were lent.

**Fix.** `scheduler/fit.py` packs workers onto machines, which it counts by their free slots, so its work does not grow with the cap.

- Preemption asks it whether a job fits beside the cores that others really hold, also for a job that the sum admits. A job that may pass a stuck one may preempt too.
- No job borrows cores during a handover. At the quota a new job does not wait for a machine of its own, so no older job takes its room.
- No core is spare while a wide job waits, unless the quota is one machine. That costs some backfill.
- Machines are launched at once for all wide workers that fit nowhere. A wide job for which the cloud has too few machines keeps none from others.
- Narrower workers are moved to make room. Where they could not be, a recovering wide job keeps its slots from them.
- A wide worker is counted on to move for a wider one, where another machine has its slots free already. In 1,500 drawn pools the urgent job then started in 991, against 964, and nobody was preempted in vain.

**Test.** `tests/scheduler/test_fit.py`, whose last test draws pools and compares the outcome with a plain count.
