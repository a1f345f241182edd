# A socket's timeout never ended if saves came more often

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** A thread with an `SO_RCVTIMEO` of 15 s waited for ever under a save every 10 s.

**Cause.** The call was made again with its whole timeout. `epoll_wait` and `sigtimedwait` counted theirs from the first save, and `select` lost the
time of each stop.

**Fix.** The tracer reads the socket's timeout, and interrupts the call once that has passed. That works alike for every call, which waiting in `poll`
first would not for `connect`. The kernel does not say when a call began, so the filter now stops waits of 128 ms or more at their start, and calls on
a descriptor that has been given a timeout. Each such call costs one stop more.

**Test.** `tests/snapshot/test_blocking.py` compares each call on each kind of descriptor with a plain process.
