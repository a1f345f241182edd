# A kernel that keeps the GIL stops a transfer of blocks

Status: fixed

**Found by** the project's own [measurements](../links.md).

**Cause.** Python's TLS needs the GIL for every 16 KiB. After 30 s without progress the sender gave up, and the job rolled back.

**Fix.** The sender now waits. Whether the other machine still answers is asked of the kernel, on the link between the same two workers.

**Later.** Until ranks became processes, the transfer still stood until the call returned. Now no job's code holds a worker's GIL. The other cures were kernel TLS, which
Python 3.11 does not expose, or a helper process for each transfer. A trial did move 64 MiB while the GIL was kept: one call of `BIO_read` or `BIO_write`
through ctypes, on OpenSSL's buffering filter, which loops over the records. It was not adopted, since it takes the `SSL` pointer from a private structure of CPython's and
needs OpenSSL's symbols to be visible, and a mistake there would crash every move.

**Test.** `tests/runtime/test_mesh.py`.
