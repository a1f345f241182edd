# A replicated cluster did not start while a store's port was taken

Status: partly fixed

**Cause.** The stores' 18 ports were planned once. One taken port locked users out of their jobs, since no etcd member starts until it has heard from both others.

**Fix.** With every service stopped, `up` replaces the ports that it had chosen itself. Fifteen are only settings. The other three are etcd's peer ports, which it keeps in its data,
and which only a quorum can change. Two members can talk as long as either can dial the other, so one may move and still help to form the quorum. Any member that serves then records the new address.

We moved the first, the second and the third member in their order of starting, and then the first again, each with a Garage node. `up` took 5.7 to 10.5 s, against 5.7 s with no move, and the stored job was intact each time.

**Rejected, by reasoning.** Founding the cluster anew from one member would move all three. But `--force-new-cluster` drops the entries that this member does not know to be committed, and a restore from its
database drops those that it has not applied. Either may be a confirmed write.

**Left.** Two taken peer ports are refused by name. So two moves need a quorum between them: if the first `up` is cut short and a second peer port is then taken, the members may not find each other. That case has no test.
Ports that the operator has fixed, and those of a cluster on several hosts, do not move.

**Test.** `tests/cluster/test_store_ports.py`, and `tests/known_issues/test_store_ports.py` for two peer ports.
