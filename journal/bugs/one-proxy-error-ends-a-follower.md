# One 500 from a proxy ended `run` and `wait`

Status: fixed

**Found by** an independent tester (a model). While nginx was short of connections for 2 s, `run` lost all later output, or exited with 1 though its job ran on.

**Cause.** Of a proxy's own errors, only 408, 429 and 502 to 504 were retried.

**Fix.** So is any status above 500, and a 500 that does not look like a controller's reply. Requests carry idempotency keys, so a repeat is safe.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/programs/test_run.py`.
