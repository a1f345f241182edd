# Some waits begin again, once, at a save or a move

Status: open

**Found by** trying each call that blocks, after an independent tester (a model) had found that [a socket's timeout never ended](socket-timeout-never-ends.md).

**How it shows.** The wait ends up to twice as late, and never early. At a move that holds for `usleep` and a relative wait on a futex. At any save it holds for an
`epoll_wait` of under 128 ms, a terminal's `VTIME`, and a socket's timeout that came through `accept` or `dup`.

**Cause.** The kernel does not say when a call began. The filter does not stop these calls at their start, so their time counts from the first stop.

**What is left to try.** Stopping them too would slow every loop that polls with `usleep`, since a filter cannot read its duration, and every read. The thread's last
turn in `/proc/PID/sched` could belong to an earlier call, which would make a wait short.

**Test.** `tests/known_issues/test_waits.py`.
