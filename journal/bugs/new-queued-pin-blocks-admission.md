# A pin that was never granted blocked the queue

Status: fixed

**Found by** an independent tester (a model), after [the first fixes](h9-jobs-starve.md). After `suspend`, `scale` and `resume`, a job waited for a
size that did not fit the quota, and every younger job waited behind it.

**Cause.** A job without workers was admitted at its pinned size, whether or not that had been granted.

**Fix.** If such a pin does not fit, the job is admitted at the size that it had before, and the request stays queued. Always starting without
the pin would have been simpler, but a job may have been scaled because it cannot start on fewer workers.

**Test.** `tests/control/test_pool_limits.py`.

**Cost.** It was not measured, beyond any figures above.
