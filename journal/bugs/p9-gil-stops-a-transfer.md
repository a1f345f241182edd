# A kernel that keeps the GIL stops a transfer of blocks

Status: partly fixed

**Found by** the project's own [measurements](../links.md).

**Cause.** Python's TLS needs the GIL for every 16 KiB. After 30 s without progress the sender gave up, and the job rolled back.

**Fix.** The sender now waits. Whether the other machine still answers is asked of the kernel, on the link between the same two workers.

**Still open.** The transfer stands still until the call returns, so a resize can take one call longer. The cure is kernel TLS, which
Python 3.11 does not expose, or a helper process for each transfer. Both are work on speed. One call of `SSL_write` through ctypes would send without the
GIL, but `SSL_read` returns after each record, so the receiver would need a compiled loop. Nothing is lost meanwhile.

**Test.** `tests/runtime/test_mesh.py`, and for the open part `tests/known_issues/test_runtime.py`.
