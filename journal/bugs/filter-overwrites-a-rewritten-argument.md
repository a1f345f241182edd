# Adding a filter could overwrite another thread's path or deadline

Status: fixed

**Found by** a test of blocking calls that timed out once in a run of the whole suite. It looked like a slow host. But with ten copies on four cores, 8 runs of 45 hung, and in
each of them `time.sleep` had failed with `EINVAL` just after a move.

**Cause.** On a host without namespaces, the tracer rewrites paths and absolute deadlines, and puts them in a room for each thread behind the stub. The first thread's room was also where
the tracer puts the arguments of its own calls. Nearly all of those are made while the rank is frozen. One is not: once a rank has set a timeout on a socket or a terminal, and again after each restore, the
tracer adds a filter while the other threads run. If the kernel had yet to read the first thread's argument, it read the filter's header. A deadline was then invalid, and a path named another file.

**Fix.** No thread gets a room to which the tracer's own calls write. It costs two of about 3,960 rooms.

**Test.** `tests/snapshot/test_blocking.py` compares each thread's room before and after the filter is added, so it needs no race.
