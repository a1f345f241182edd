# After a save, an `mremap` that only moved memory failed

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** Moving memory from before a save together with memory from after it gave EFAULT. The clock that `clock_getcpuclockid(0)` names also
went back at a move.

**Cause.** A watched mapping is not joined with its neighbours, and only calls that grow were mended. That clock was left uncorrected because a Python
job's hooks read it.

**Fix.** A call that only moves is made for each mapping, and is kept from the kernel, which might move a part and then fail. The hooks mark their
readings instead. Ranks that an earlier release saved keep the uncorrected clock.

**Test.** `tests/snapshot/test_blocking.py`, and the case `clock_by_the_id_zero` of `tests/snapshot/states.c`.
