# `down --erase` deleted another cluster's results

Status: fixed

**Found by** an independent tester (a model), with one cluster's `stores.checkpoints` inside another's directory. A cluster whose
`stores.checkpoints` was its own `checkpoints/` was also told that the erased folder was still there.

**Cause.** Erasing went by the entry's name alone.

**Fix.** The folder is kept, and named, if it holds another deployment's mark at any depth. Refusing the erasure instead would have
no way out, since a mark outlives its cluster. A cluster that only 0.4.0 has run has no mark. So the folder is also kept if it has any job that is
neither in this cluster's records nor stored under its name (`cluster/other_users.py`).

Another tester found that `up` then refused the directory for good. It now accepts such a folder.

**Cost.** A cluster of 0.4.0 that is erased with no upgrade keeps its own folder if it has archived jobs. `down` names it.

**Test.** `tests/cluster/test_erase.py`.
