# `--from` zeroed a state, and let old values beat new code

Status: fixed

**Found by** independent testers (models). The edited default was an admitted limit.

**Cause.** A state that viewed the cache became a view of the new cache. All of a module that a hook imported, and all that `constant` set,
counted as changed. Only Python's own scalars were compared. Structures were patched by word. `Graph` checked its pattern only in iteration 0.

**Fix.** The saved values are written into whatever the state has become, or the job asks for `--variables`. A module is listed as soon as
it is imported. What `constant` sets counts as built. NumPy scalars and short tuples are compared. A ctypes structure is taken by field.
The log names each default that differs. A piece of a graph sends its node numbers with its first exchange in each process.
A later tester found that an old list, array or named tuple still beat a new parameter in it, so their first contents are compared too.
C statics are in `job/ranks/native.py`.

At first that left out constructors that draw without a seed, or every job with an unseeded field would have been asked to choose. Now
`job/ranks/draws.py` saves the seeds that NumPy took from the system. If a variable starts differently, the block is built once more with those seeds,
and only a difference that remains is a conflict.

Another tester found that a new seed and a package's option from the constructor lost to the old job's, and that removed keys, a dict's order and
changes to an array of objects were dropped. Generators are now compared as well, and one that two equal builds start differently counts as unseeded.
Memoised values are still left behind, since new code may compute others, and the log now says so.

**Cost.** Up to two more builds of a block under `--from`. An array that was filled from a clock's seed, and has changed, needs `--variables`.
A changed structure is saved twice. The default is announced in the log, and not by `submit`, which does not know the old code.

**Test.** `tests/ranks/test_inheriting.py`, and `test_a_pattern_that_is_not_symmetric_is_refused_at_any_iteration` in `tests/job/test_helpers.py`.
