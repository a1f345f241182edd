# One empty reply from EC2 ended the reaper

Status: fixed

**Found by** an independent tester (a model), from public reports of such replies.

**Cause.** botocore raises a plain exception for a reply that is not XML, and both the provider and the reaper caught only the
errors that they knew.

**Fix.** The provider turns any exception into an outage, the reaper's loop survives any, and the guest retries this one. The
reaper's time limit doubles while calls run out of it.

**Test.** `tests/cloud/test_leaks.py::test_a_reply_that_is_not_ec2s_is_an_outage`, and `tests/cloud/test_reaper.py`.

**Cost.** It was not measured, beyond any figures above.
