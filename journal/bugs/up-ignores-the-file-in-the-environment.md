# `up` ignored the cluster file that `EBBTIDE_CLUSTER` names

Status: fixed

**Found by** an independent tester (a model). The cluster had the default cap and stores, with no warning.

**Cause.** Only the file's `directory` was read, unless it was given with `-C`.

**Fix.** `up` and `configure` treat the variable as they treat `-C`.

**Test.** `test_up_reads_the_cluster_file_that_the_environment_names`.
