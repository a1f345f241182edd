# Some waits begin again, once, at a save or a move

Status: fixed

**Found by** trying each call that blocks, after an independent tester (a model) had found that [a socket's timeout never ended](socket-timeout-never-ends.md).

**How it showed.** The wait ended up to twice as late, and never early. At a move that held for `usleep` and a relative wait on a futex.

**Cause.** The kernel does not say when a call began. The filter did not stop these calls at their start, so their time counted from the first stop.

**Fix.** The filter stops every relative sleep that leaves no note of what is left. So that loops which poll do not pay for that, the message library's
`usleep` and `nanosleep` always ask for the remainder, and its own naps have a mark. Ranks that an earlier release saved lack both, and keep the old rule.

**Cost.** `usleep(1)` takes 58 to 62 µs, against 63 to 70. In a program without the library, such as a static one, it takes 87 to 97 against 62 to 70 (three runs each).

**A second fix.** Any save still lengthened an `epoll_wait` of under 128 ms, a terminal's `VTIME`, and a socket's timeout that was set through another descriptor, as before `accept` or `dup`.
A filter sees only a descriptor's number, and a timeout can come through a descriptor of another process. So once a rank sets any such timeout, the calls that heed one stop in all its processes.
Those with `MSG_DONTWAIT` pass, and the message library now gives that flag. Every `poll` or `epoll_wait` with a timeout stops too.

**Its cost.** Such a `poll` takes 36 to 42 µs, against under 1. In a rank that has set a timeout, a `read` takes 50 to 56 µs, against under 1 (three runs each).

**Test.** `test_a_sleep_that_asks_for_no_remainder_keeps_its_deadline` in `tests/snapshot/test_moves.py`, and `tests/snapshot/test_timeouts.py`.
