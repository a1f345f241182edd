# A pinned job stayed small after a loss, beside an empty machine

Status: fixed

**Found by** an independent tester (a model)

**Cause.** A requested size is granted whole or not at all, and that rule also held for growing back to it. If only some of the lost
machines could be replaced, they were bought and never used. A job whose request still waited could not even return to its fixed size.

**Fix.** A job grows back in steps, to its granted pin. With none, it grows to what its policy wants, at most its fixed size. Only the rest
is all or nothing.

**Test.** `tests/control/test_pool_limits.py::test_a_pinned_job_that_has_lost_machines_takes_those_that_can_be_replaced`.

**Cost.** It was not measured, beyond any figures above.
