# One job of 0.2.0 with a very large policy option kept every controller from starting

Status: fixed

**Found by** an independent tester (a model), upgrading a cluster that held a completed job with `cooldown=1e10`.

**Cause.** The range check for new submissions also ran on stored jobs.

**Fix.** It runs only at submission.

**Test.** `tests/upgrade/test_stored_specs.py`.
