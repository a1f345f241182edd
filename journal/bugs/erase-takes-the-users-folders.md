# `down --erase` deleted the user's own `checkpoints`

Status: fixed

**Found by** an independent tester (a model). The cluster's directory was the project's folder, and its store lay elsewhere. A job had returned `checkpoints/final.dat`, and the erasure deleted it.

**Cause.** An erasure removed every name that any cluster may use. A clash is looked for only when the cluster is made.

**Fix.** It removes the names that this deployment uses, as its settings say: `checkpoints`, `records`, `job-directories` and `join.json` each only for the kind of cluster that makes it.

**Test.** `test_erasing_leaves_the_users_folders_whose_names_this_cluster_does_not_use` in `tests/cluster/test_erase.py`.
