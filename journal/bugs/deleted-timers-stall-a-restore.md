# A program that had deleted many timers stood still for minutes at a move

Status: fixed

**Found by** an independent tester (a model), with a program that makes a POSIX timer for each solve.

**Cause.** The kernel counts timers' ids upwards. To give a timer its id, a restore made and deleted one for each lower id, with four stops each.

**Fix.** From Linux 6.15 on, a restore names the id. On older kernels it uses the ids up in lists of 2,000. With 500,000 deleted timers, the tester's move took 4 s (one run, on a new kernel).

**Cost.** It was not measured.

**Test.** `test_a_restore_does_not_stop_for_each_timer_that_was_deleted`.
