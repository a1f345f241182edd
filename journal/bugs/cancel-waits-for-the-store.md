# In a store outage, `cancel` took over a minute and said "is suspending"

Status: fixed

**Found by** an independent tester (a model)

**Cause.** If its coordinator is silent, a job's attempt ends only after a search for checkpoints that were never reported. A stop gave that
search 60 s, though a cancellation is promised within 15 s. The command printed the state as it was.

**Fix.** After 15 s a cancellation goes ahead if the search has found the store down. A resume [searches again](stop-in-an-outage-forgets-work.md).
At first a search that had no answer was still waited for, so a store that hung broke the promise. Such a search now gets 2 s.

**Tests.** `tests/control/test_saved_work.py`, the three that name a cancellation.

**Cost.** It was not measured, beyond any figures above.
