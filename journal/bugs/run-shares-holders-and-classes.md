# The blocks of `ebbtide.run` reached the caller's globals

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** a developer (a model), who tried other wrappers after [those of `cachetools`](library-markers-and-caches.md).

**How it showed.** A function under `functools.singledispatch` that drew from a global generator gave other numbers than on a cluster, with no warning. So did one behind
`numpy.frompyfunc`, `wrapt`, a subclass of `property` or a metaclass, and a method of a subclass of `ndarray`, `float` or `set`. A dict's view, a mapping proxy, a weak
reference and a memory view showed the caller's data. `__subclasses__` missed classes, `register` was forgotten, and a memo of seeded draws was emptied.

An independent tester (a model) added a decorated function that the job had also put on the decorator's module.

**Cause.** What could not be copied was shared, together with all that it leads to.

**Fix.** `job/ranks/holders.py` and `class_copies.py` copy these. A global that still cannot be copied, and holds a function of the job's, is made again by its statement.
A memo of draws is copied, or else the constructor is repeated to fill it. A `wrapt` wrapper also made a job start again at a move, since it passed for a function in `isinstance`.

**Later fixes,** of what the same trials showed:

| how it showed | cause | fix |
| --- | --- | --- |
| A pydantic model's factories read the caller's globals, and it refused a block's own nested model. | They lie in its compiled validator, which was shared. | `pydantic_models.py` copies its tables once its class is whole. |
| On a cluster, `default_factory=itertools.count().__next__` began again at each move. | Nothing led into the validator, and a restore cannot write to it. | A class leads to its factories, and one that is no function is put in a cell. |
| The `inverse` of a `bidict` went stale, on a cluster too. | The library's `__reduce__` makes its parts anew. | `parts.py` saves an object by its attributes if its own way drops a part that a variable holds. Saving all such objects so had been [tried](w16-habits-that-did-not-move.md), and kept stale hashes. |
| A repeated constructor found a cache of `pylru` filled, and added to a global frame, XML tree or `SortedDict` twice. | Only changes to plain objects were undone. | One whose dropped parts have changed is copied by its attributes. `library_states.py` gives a frame or a compiled object its former state. |

**What failed.** A frame's former state was first a plain pickle, which parted the job's objects from the cells that held them. A deep copy of an XML element's state parted it from its `attrib`.
A model's factories at first gave what they lead to a shorter path, so a checkpoint of 0.5.0 lost it. They are now listed last.
An independent tester (a model) found that the copy of a model which is built at its first use overflowed the stack. Such a model is now built before it is copied.

**Still open.** An event or a `SimpleQueue` stays shared. Copying one that no library held, while no other thread ran, was written and undone. The manual of 0.5.0 says that they are shared,
and a caller who collected from the blocks through one silently got nothing, as two tests in `tests/job/test_engine.py` do. A part is still parted from an object that is compiled, has a finalizer or its own hash, or has attributes
that cannot be saved, and so is one that lies deeper than an attribute's items. A change to a compiled object with no `__setstate__` is not undone: a copy in its place would part it from its other holders.
Matplotlib advances a counter whenever a figure is pickled, so an attribute that leads to one seems to have been changed by the caller, and is kept. To make it again would drop a real change.

**Tests.** `tests/ranks/test_holders.py` and `test_parts.py`; the open cases are in `tests/known_issues/test_variables.py`.
