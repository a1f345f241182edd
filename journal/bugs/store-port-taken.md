# A replicated cluster does not start while a store's port is taken

Status: open

**Cause.** The stores' ports are planned once, and etcd keeps its members' addresses in its data. No fix was tried.

**Test.** `tests/known_issues/test_client.py`.
