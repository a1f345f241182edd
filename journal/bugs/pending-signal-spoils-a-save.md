# A save with a pending SIGTERM could never be resumed

Status: fixed

**Found by** an independent tester (a model), under plain load.

**How it showed.** A rank sent its helper SIGTERM, and a save came before the delivery. In plain mode every restore took the signal for a kill from outside, and went back to the same save, until the job failed.
With namespaces the same happened if the signal was for the rank's first process. A real kill from outside during a save's freeze spoiled that save too.

**Cause.** The image had the signal, but not the tracer's note of who had sent it.

**Fix.** An image has only those pending SIGTERM, SIGINT, SIGHUP and SIGQUIT that are the rank's own, and says so. A rank that stays where it is still gets the others at its thaw.
At first one from outside was kept if the program had it blocked. The same tester showed that every restore then died of it.

**Cost.** One more field in an image, which earlier releases pass over. Their own images lack it, and keep the fault: a process that comes from one with such a signal has none dropped. A move drops such a signal from outside, even if the program meant to take it later.

**Test.** `test_a_blocked_signal_is_saved_only_if_it_is_the_ranks_own_and_then_stays_so` and the test after it, in `tests/snapshot/test_own_kills.py`.
