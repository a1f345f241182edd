# A silent Garage node slows requests for about a minute

Status: partly fixed

**Found by** [the tests of a returning node](../garage-returning-node.md).

**Cause.** Garage drops a connection only after several pings have failed, at an interval that has no setting. Until then a request
that picks that node waits for `rpc_timeout_s`. Nothing is lost.
**Fix.** Each launcher pings the other nodes. If one is silent for `rpc_timeout_s` while the third answers, the launcher shuts down its own Garage's
socket to that node, and dials it until it answers. So a sound node that is cut off by mistake is back in a second, and two nodes serve meanwhile.
Ending a silent Garage instead would help with neither a paused host nor a cut.

**A fault of the first fix,** found by an independent tester (a model): a sound Garage whose launcher was paused was cut off every 6 s, and each
listing then waited for that launcher. The socket itself must now have an unanswered request (`tests/store/test_garage_disconnect.py`).

**A second cause,** found by an independent tester (a model), who saw saves stall for 20 to 30 s even after both others had dropped the node. A client that had a connection
to the paused launcher waited for all of `S3Spec.timeout_s`. Now, while a request has waited 2 s, the client probes its endpoint with an unsigned read, which a running server refuses at once.
If two probes fail, and another endpoint answers between them, the client shuts its own connections down, and the request moves on.

Repeating the request at a second endpoint was rejected by reasoning. It would double a busy store's load, and the abandoned thread could later send a buffer that its caller has filled anew.

| three alternating runs, on eight cores of a busy host | before | after |
| --- | --- | --- |
| A write of 1 MiB, just as the client's node is paused | 32.1 to 32.2 s | 7.1 to 8.6 s |
| A small read, median of 500 | 1.92 to 2.10 ms | 1.96 to 2.15 ms |
| Six threads that write 8 MiB objects | 203 to 242 MiB/s | 194 to 241 MiB/s |

A read now [goes to a second endpoint](../choosing-a-store-node.md) after a second, and later requests avoid the first.

**Still open.** Writes that are sent before either cut still wait for it. Garage asks only two nodes at first, and has no setting to ask the third early (`try_call_many_inner` in its `rpc_helper.rs`).
A shorter limit would cut off busy nodes. The launcher's cut needs the right to trace a child.

**Tests.** `tests/store/test_garage_nodes.py::test_a_silent_node_is_dropped_and_connected_again`, `tests/store/test_garage_under_load.py`, and for the open part `tests/known_issues/test_stores.py`.
