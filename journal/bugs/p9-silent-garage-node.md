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

**Still open.** Requests that are sent before the cut still wait. A shorter limit would cut off busy nodes. The cut needs the right to trace a child.

**Tests.** `tests/store/test_garage_nodes.py::test_a_silent_node_is_dropped_and_connected_again`, and for the open part `tests/known_issues/test_stores.py`.

**Also open.** With one node or only its launcher paused, an independent tester (a model) saw saves stall for 20 to 30 s or more in some runs, even after
both others had dropped the node. A client that already has a connection to the paused launcher waits for all of `S3Spec.timeout_s`, 30 s, before it tries the next endpoint.
Each client draws its own order of endpoints, so only some runs show it. No fix was tried. A client could ask a second endpoint after a few silent seconds.
The same file has a test of this.
