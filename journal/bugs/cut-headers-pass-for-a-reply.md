# A reply that is cut within its headers passes for an empty answer

Status: open

**Found by** an independent tester (a model). `run` then exits with 1 or 74 while its job goes on, a request that has taken effect is not repeated, or the client raises `msgspec.DecodeError`.

**Cause.** `http.client` takes the end of the stream for the end of the headers, and `_read_whole` checks a body only if its `Content-Type` has arrived.

**Proposed fix.** The caller says whether it expects a body, and a reply counts only if it is complete.

**Test.** Expected to fail, in `tests/known_issues/test_busy_controllers.py`.
