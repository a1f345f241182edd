# A job's code can read other jobs' data, and the operator's token

Status: fixed

**Found by** an independent tester (a model), from what the manual admitted.

**How it shows.** After a plain `up`, an ordinary user's job opens the cluster's `client.json`, which has the operator's token. That token cannot be revoked. Another job reads
the stored result of a second user's job, which the API denies to its owner.

**Cause.** All jobs run as one Unix user, which after a plain `up` also owns the cluster's directory. On other hosts, all workers hold one key to the whole store.
Roles are checked only by the API.

**Fix.** A rank whose job is not an operator's reads only what is outside the cluster's folders and its user's home, and runs as `nobody` under root.
A refused read stops the job by name. See [the design](../isolating-jobs.md), and [what it does not stop](../../docs/security.md#limits).

**Cost.** Such a Python job has no template, so each of its ranks imports for itself. Hosts without Landlock 2 take only operators' jobs.

**Tests.** `tests/live/test_isolation.py`, with a folder store, and `tests/snapshot/test_wall.py`.
