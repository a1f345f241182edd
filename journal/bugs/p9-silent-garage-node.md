# A silent Garage node slows requests for about a minute

Status: open

**Found by** [the tests of a returning node](../garage-returning-node.md).

**Cause.** Garage drops a connection only after several pings have failed, at an interval that has no setting. Until then a request
that picks that node waits for `rpc_timeout_s`. Nothing is lost.

**Not tried.** The launcher could shut the socket down from outside. That needs the right to trace Garage, and a mistake would cut
off a sound node. A launcher could end its own Garage when that is silent for 3 s, but that helps neither a paused host nor a cut, and a busy disk
could then end two nodes at once.

**Test.** `tests/known_issues/test_stores.py`.
