# `down --erase` did not name what it left on other hosts

Status: fixed

**Found by** an independent tester (a model). On three hosts it said "Erased", while the other two kept 230 to 360 MiB of jobs' data each. A new cluster then refused their disks.

**Cause.** The command reaches only its own host, and its list of what is left had only places outside the directory.

**Fix.** The list names the directory on the cluster's other hosts.

**Test.** `tests/cluster/test_erase.py::test_erasing_a_cluster_of_several_hosts_names_their_copies`.
