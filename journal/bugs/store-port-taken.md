# A replicated cluster did not start while a store's port was taken

Status: partly fixed

**Cause.** The stores' 18 ports were planned once. One taken port locked users out of their jobs, since no etcd member starts until it has heard from both others.

**Fix.** With every service stopped, `up` replaces the ports that it had chosen itself. Fifteen are only settings. The other three are etcd's peer ports, which it keeps in its data,
and which only a quorum can change. Two members can talk as long as either can dial the other, so one may move and still help to form the quorum. Any member that serves then records the new address.

We moved the first, the second and the third member in their order of starting, and then the first again, each with a Garage node. `up` took 5.7 to 10.5 s, against 5.7 s with no move, and the stored job was intact each time.

**Rejected, by reasoning.** Founding the cluster anew from one member would move all three. But `--force-new-cluster` drops the entries that this member does not know to be committed, and a restore from its
database drops those that it has not applied. Either may be a confirmed write.

**Later.** Two taken peer ports were still refused. etcd lets a member have several peer addresses, so on one host each member now has a Unix socket too, which no other program can take.
The quorum forms through those, and records all three new ports. A cluster of an earlier release gains the sockets at its first start, and until then can move only one port.

**Fixed ports.** On one host, clusters with `first_port` get the sockets too, and that setting can change while they are down. A new range that overlaps any earlier one, and is not the same, is refused,
since a member would take another's messages until etcd had recorded the move. At first only the last range counted, and a tester (a model) got past that by way of one on which etcd had never started. A cluster of an earlier release must first start once on its old ports.

**Still open.** The ports of a cluster on several hosts do not move, so the other program must give the port up. Between hosts there is no Unix socket through which a quorum could form.

**Tests.** `tests/cluster/test_store_ports.py`, and for the open part `tests/known_issues/test_stores.py::test_a_stopped_cluster_on_several_hosts_can_be_moved_off_a_port_that_is_taken`.
