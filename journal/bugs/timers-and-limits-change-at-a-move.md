# Timers, limits and bound threads changed at a move

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** A stopped timerfd ticked, and running timers lost their unread ticks. A timer for a time of day was late. `RLIMIT_CPU` counted from
zero, an ended child's time was lost, a memfd could no longer be sealed, and a removed program could not start itself. New OpenMP threads bound
themselves to the old cores.

**Cause.** The kernel does not show these things in `/proc`, or cannot give them to a new process.

**Fix.** The capture asks for a timerfd's ticks, and takes and sends again a POSIX timer's waiting signal to learn its overruns. The tracer itself
enforces the limit on processor time, since a lowered hard limit could not be raised again for children. It keeps a lost program for `/proc/self/exe`,
and narrows a binding to the worker's cores.

**Test.** `tests/snapshot/test_surroundings.py`, and the cases from `unread_ticks` on in `tests/snapshot/states.c`.
