# A move copies a library's marker, and spoils some libraries' caches

Status: partly fixed

**Found by** an independent tester (a model), and the marker by a developer (a model) who was looking for the cause.

**How it showed.** A function under `cachetools.cached(LRUCache(50))` that drew from a seeded generator gave another answer after a move. An `LFUCache` on `self`
failed with "`_Link` has no attribute `next`", and a `cachedmethod` that the constructor used failed under `ebbtide.run`. Release 0.4.0 does the same.
Apart from those, a variable that holds a library's `object()` holds a new one after a move.

**Cause.** A library's global was looked for in the module of its class, which for a bare object is `builtins`. The wrapper that `cached` makes
pickles as its name alone, so its contents were never seen to change. The first guess, that the marker made the caches miss, was wrong.

**Fix.** A bare object is looked for in all libraries' modules. A wrapper of the user's function that pickles as a name is followed by its attributes.

**What failed.** A new tester (a model) found that pure functions under `lfu_cache` and `ttl_cache` now failed: their links leave their neighbours
to their owner's `__setstate__`. A link that has only slots is now saved by those. A trial of each link walked the whole chain, and hung on 600 of them.
Copying links that way for `ebbtide.run` went too deep. The same tester found that `print = partial(print)` in `builtins` could not be saved; a builtin that
has been replaced is now saved by its first name.

**Still open.** `ebbtide.run` fails with an `LFUCache` on `self`, and with a `cachedmethod`, which was not traced and has no test. A cache that holds
what cannot be saved now makes the job start again, where 0.4.0 emptied it. That stays, since emptying it can change the answer.
Another tester's rows from `itertuples`, and cycles through sets of objects with their own hash, count as lost, so the job starts again and ends rightly.

**Tests.** `tests/ranks/test_library_objects.py`; the open cases are in `tests/known_issues/test_variables.py`.
