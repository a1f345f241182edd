# A removed file was parted from another program that held it

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** After a resume the job had a copy, and missed what the other program wrote.

**Cause.** Only the job's own processes were searched for holders.

**Fix.** For a removed file outside the rank's folders, a capture searches every process of the host that it may read, and refuses while one shares
the file. An open file that has passed is not searched for again until it changes.

**Test.** `tests/snapshot/test_surroundings.py`.
