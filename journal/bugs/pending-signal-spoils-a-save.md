# A save with a pending SIGTERM could never be resumed

Status: fixed

**Found by** an independent tester (a model), under plain load.

**How it showed.** A rank sent its helper SIGTERM, and a save came before the delivery. In plain mode every restore took the signal for a kill from outside, and went back to the same save, until the job failed.
With namespaces the same happened if the signal was for the rank's first process. A real kill from outside during a save's freeze spoiled that save too.

**Cause.** The image had the signal, but not the tracer's note of who had sent it.

**Fix.** The image lists the pending signals that are the rank's own. An ending signal from outside that is not blocked is left out, since it has come during the freeze. The frozen rank still gets it at its thaw.
One from outside that the program keeps blocked is saved as before, so a job that later dies of it fails after its rollbacks, by name.

**Cost.** One more field in an image, which earlier releases pass over. Their own images lack it, and keep the fault.

**Test.** The last two in `tests/snapshot/test_own_kills.py`.
