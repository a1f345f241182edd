# A worker could suspend itself inside the core table's lock

Status: fixed

**Found by** reading, from a lead of an independent tester (a model). It was shown with the table and two processes, not on a cluster.

**How it shows.** The machine's other workers wait a second for the lock. When the worker is continued, it goes on to stop its child
programs, which then stay stopped, and hands its core to a waiter that may be gone.

**Cause.** A waiter reviews the table on a timer. If it has been granted a core but has not run for 50 ms, it is an overdue holder when
that timer fires, and its own review can choose it.

**Fix.** A process never chooses itself. It gives way between blocks, or another process suspends it.

**Test.** `tests/cores/test_table.py::test_a_worker_never_suspends_itself_while_it_holds_the_lock`.
