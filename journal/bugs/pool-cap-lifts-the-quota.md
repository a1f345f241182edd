# `cloud.quota` caps nothing once `pool --max-machines` has been used

Status: fixed

**Found by** an independent tester (a model). Under a quota of 1, three hosts were held.

**Cause.** For real providers the quota was only the cap's default, and the recorded cap won.

**Fix.** The controller knows the quota. It bounds the recorded cap, and a higher one is refused.

**Test.** `tests/cluster/test_changed_settings.py`.
