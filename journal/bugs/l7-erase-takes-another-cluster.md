# `down --erase` erased another folder's cluster

Status: fixed

**Found by** an independent tester (a model), by repeating the command, and by typing it as an error message advised.

**Cause.** Every command searches upwards for `.ebbtide`, and the advice named no cluster.

**Fix.** `--erase` takes only a cluster that `-C` or `EBBTIDE_CLUSTER` names, or that is in this folder. It prints the directory,
and all advice has `-C`.

**Cost.** A script that erased from a subfolder must name the cluster.

**Test.** The first two of `tests/cluster/test_erase.py`.
