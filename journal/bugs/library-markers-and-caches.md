# A move copies a library's marker, and spoils some libraries' caches

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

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

**Later finds** of independent testers (models), and what a developer (a model) found behind them:

| how it showed | cause | fix |
| --- | --- | --- |
| `once` of a cached function started the job again. It also gave one block another's value, and under `ebbtide.run` all blocks shared the cache. | Only saving followed a wrapper's attributes. Keys and copies still saw its name. | `objects.reduce` follows them for all. |
| A `cachedmethod` failed under `ebbtide.run`, and lost its counts at a move. | It pickles as a look-up in its class. | Any wrapper of the user's function with its own `__reduce__` is followed too. |
| An `LFUCache` failed under `ebbtide.run`, or from `once`. | Its links were copied in their own way, and the `__setstate__` that joins them was skipped. | A copy calls it, if the object holds such a link. |
| Unlike in 0.4.0, multigrid levels with slots started the job again. | A link was saved by its slots, though its own way drops a factorization. | Its own way is used if a slot cannot be saved, and that way keeps its neighbours. A first version took a trial that ran out of stack for such a slot. |
| `from mpmath import sin` failed under `ebbtide.run`, and a hook's `self.f = autograd.numpy.tanh` at a move. | These are closures, whose own module does not hold them, so they were copied with the library's insides. | They are looked for in all modules of their package. |
| Unlike in 0.4.0, a `random.SystemRandom` from the constructor started the job again. | `pickle` refuses it, so it seemed to hide state. | It is known to have none. |
| A cached sparse factorization started the job again. | It cannot be saved. | A restore computes it again, if the function is pure and the value comes out equal. |

**Cost.** A call of `once` that fills such a cache is made by each block. A move waits for the factorizations that it computes again.

**Still open.** A cache that holds anything else that cannot be saved makes the job start again, where 0.4.0 emptied it. That stays, since emptying it can change the answer:
the job may have changed the value, and a library's hidden state cannot be compared with a new one's. Keys with keywords or types are now read too, after the plain reading has been tried: an independent tester (a model) showed that `lu(0.5, float)` looks like a key with types. With `typed=True` that call still starts the job again. A method's cache is not, since no call that reads the whole job object can be shown to be pure.

**`from mpmath import mp`** made `ebbtide.run` fail, as in 0.4.0, since mpmath's constants pickle but cannot be unpickled. An independent tester (a model) saw `--from` fail too, over mpmath's memos,
which start as other blocks have left them. A hook that took `mpmath.pi` started the job again at a move. A copy would be wrong, since `mpmath.sin` reads the original. So `job/ranks/offered.py` keeps by name
an object that a package offers, if it leads to one that cannot be unpickled. Each block already had its own precision, as a package's option. Other such objects are still copied, as sharing them would change answers that are right.
A context from `mp.clone()` is copied with the classes that were made for it. A first try left its numbers to their own `__new__`, which reads a context that was not yet filled.

**Tests.** `tests/ranks/test_library_objects.py`; the open case is in `tests/known_issues/test_variables.py`.
