# A changed S3 key never reached running jobs

Status: fixed

**Found by** an independent tester (a model). Once the old key was revoked, running jobs never saved again, and held their machines for
ever.

**Cause.** The store's settings travelled once, with a job's launch spec.

**Fix.** Orders carry them too. An agent writes a change to a file in memory, and a task reads that when a call to the store fails. Restarting
every attempt would have been simpler, but costs each job a rollback.

**Cost.** Orders to a machine with tasks are up to 1 KiB larger with S3.

**A fault of the first fix,** which this entry admitted: the file was on the machine's disk, and the key with it. The test now changes the key under a running job, and searches the machines' folders.

**Test.** `tests/agent/test_store_settings.py`.
