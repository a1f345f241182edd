# Objects with their own hash could not hold each other in sets

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** A graph whose nodes hash their number and keep their neighbours in a set made the job start again at its first move. If the constructor made it,
`ebbtide.run` failed with an `AttributeError`, or with a `RecursionError` if it was long.

**Cause.** In a cycle, `pickle` puts an object into a set before it gives the object its attributes.

**Fix.** `job/ranks/hashed.py` makes such an object with its constants, and with the attributes that its `__hash__` and `__eq__` name. In a long chain the rest follow
later, once a trial has shown that the hash does not need them. `ebbtide.run` now copies long chains as a move does. Filling the sets last was set aside: it would need
a look at every key of every dict, and a frozenset cannot wait.

**Test.** `tests/ranks/test_hashed.py`.
