# A late repeat of a request takes effect again

Status: open

**Found by** an independent tester (a model). We reproduced it with a request to scale, which undid a later one.

**Cause.** A request's key is forgotten after 7 days, or sooner under `retain_s` or `max_keys`. Only a submission's key lasts as long as its job.

**Proposed fix.** Put the time into the keys that clients make, and refuse one that is older than the oldest remembered.

**Test.** Expected to fail, in `tests/known_issues/test_rollbacks.py`.
