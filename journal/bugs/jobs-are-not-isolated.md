# A job's code can read other jobs' data, and the operator's token

Status: fixed

**Found by** an independent tester (a model), from what [the manual](../../docs/people.md#what-is-not-isolated) admits.

**How it shows.** After a plain `up`, an ordinary user's job opens the cluster's `client.json`, which has the operator's token. That token cannot be revoked. Another job reads
the stored result of a second user's job, which the API denies to its owner.

**Cause.** All jobs run as one Unix user, which after a plain `up` also owns the cluster's directory. On other hosts, all workers hold one key to the whole store.
Roles are checked only by the API.

**No fix was tried.** It needs a Unix user or a sandbox for each job, and a store key for each.

**Test.** `tests/known_issues/test_isolation.py`, with a folder store. It does not try a bucket's key.
