# `down --erase` deleted another cluster's results

Status: partly fixed

**Found by** an independent tester (a model), with one cluster's `stores.checkpoints` inside another's directory. A cluster whose
`stores.checkpoints` was its own `checkpoints/` was also told that the erased folder was still there.

**Cause.** Erasing went by the entry's name alone.

**Fix.** The folder is kept, and named, if it holds another deployment's mark at any depth. Refusing the erasure instead would have
no way out, since a mark outlives its cluster. A cluster that only 0.4.0 has run has no mark, and cannot be seen: `tests/known_issues/test_saved_work.py`.

Another tester found that `up` then refused the directory for good. It now accepts a checkpoint folder that has a deployment's mark.

**Test.** The two tests of a checkpoint folder in `tests/cluster/test_erase.py`.
