# `scale` was granted with no whole cores

Status: fixed

**Found by** three independent testers (models). `scale 8 --wait` returned at once for a job whose 8 workers shared 4 cores.

**Cause.** The grant counted the workers, and ignored the claim.

**Fix.** It needs a whole core for each, too.

**Test.** `tests/control/test_requests.py::test_a_size_is_granted_only_on_whole_cores`.

**Cost.** It was not measured, beyond any figures above.
