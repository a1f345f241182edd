# The blocks of `ebbtide.run` reached the caller's globals

Status: partly fixed

**Found by** a developer (a model), who tried other wrappers after [those of `cachetools`](library-markers-and-caches.md).

**How it showed.** A function under `functools.singledispatch` that drew from a global generator gave other numbers than on a cluster, with no warning. So did one behind
`numpy.frompyfunc`, `wrapt`, a subclass of `property` or a metaclass, and a method of a subclass of `ndarray`, `float` or `set`. A dict's view, a mapping proxy, a weak
reference and a memory view showed the caller's data. `__subclasses__` missed classes, `register` was forgotten, and a memo of seeded draws was emptied.

An independent tester (a model) added a decorated function that the job had also put on the decorator's module.

**Cause.** What could not be copied was shared, together with all that it leads to.

**Fix.** `job/ranks/holders.py` and `class_copies.py` copy these. A global that still cannot be copied, and holds a function of the job's, is made again by its statement.
A memo of draws is copied, or else the constructor is repeated to fill it. A `wrapt` wrapper also made a job start again at a move, since it passed for a function in `isinstance`.

**Still open.** An event or a `SimpleQueue` from the import stays shared, since a thread of the import may wait on it. So do the functions inside a pydantic model's compiled validator, and
the changeable values of enums and context variables. The same trials showed that a variable which holds a part of a library's object is parted from it, on a cluster too, if the
library's `__reduce__` makes that part anew. Saving all such objects by their attributes had been [tried](w16-habits-that-did-not-move.md), and kept stale hashes.
For the same reason a constructor's change to such an object is not undone before the constructor is repeated. No fix of that was tried.

**Tests.** `tests/ranks/test_holders.py`; the open cases are in `tests/known_issues/test_variables.py`.
