# A job ran in a directory from after a backup, or in two directories

Status: fixed

**Found by** an independent tester (a model). After a backup was restored, a program counted 3,028 of its 3,000 lines. With the shared folder unmounted on one host, or changed under a running job, half its ranks' rows were lost.

**Cause.** A folder with the attempt's number was taken for one that a fellow worker had just built, and a missing one for a tree that nobody had built.

**Fix.** A worker that begins an attempt accepts its folder only while another worker of it holds a lock there. Otherwise the next attempt builds a new one.
Whoever builds a tree claims the attempt in the store, and a second claim is refused.

**Cost.** One more stored object and one listing for each attempt in shared mode. That was not timed.

**Test.** `tests/directory/test_own_tree.py`.
