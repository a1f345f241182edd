# A move copies a library's marker, and spoils some libraries' caches

Status: open

**Found by** an independent tester (a model), and the marker by a developer (a model) who was looking for the cause.

**How it showed.** A function under `cachetools.cached(LRUCache(50))` that drew from a seeded generator gave another answer after a move. An `LFUCache` on `self`
failed with "`_Link` has no attribute `next`", and a `cachedmethod` that the constructor used failed under `ebbtide.run`. Release 0.4.0 does the same.
Apart from those, a variable that holds a library's `object()` holds a new one after a move.

**Cause.** A library's global is looked for in the module of its class, which for a bare object is `builtins`. That is not why the caches miss, and their cause is not traced.

**Fix.** None was tried, for lack of time. An index of the bare objects in the libraries' modules should mend the marker.

**Test.** `tests/known_issues/test_variables.py` shows the marker. The caches have none, since the tests do not install `cachetools`.
