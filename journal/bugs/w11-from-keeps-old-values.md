# `--from` zeroed a state, and let old values beat new code

Status: partly fixed

**Found by** independent testers (models). The edited default was an admitted limit.

**Cause.** A state that viewed the cache became a view of the new cache. All of a module that a hook imported, and all that `constant` set,
counted as changed. Only Python's own scalars were compared. Structures were patched by word. `Graph` checked its pattern only in iteration 0.

**Fix.** The saved values are written into whatever the state has become, or the job asks for `--variables`. A module is listed as soon as
it is imported. What `constant` sets counts as built. NumPy scalars and short tuples are compared. A ctypes structure is taken by field.
The log names each default that differs. A piece of a graph sends its node numbers with its first exchange in each process.
A later tester found that an old list, array or named tuple still beat a new parameter in it, so their first contents are compared too,
unless the constructor draws unseeded numbers. C statics are in `job/ranks/native.py`.

**Cost.** A changed structure is saved twice. The default is announced in the log, and not by `submit`, which does not know the old code.

**Test.** `tests/ranks/test_inheriting.py`, and `test_a_pattern_that_is_not_symmetric_is_refused_at_any_iteration` in `tests/job/test_helpers.py`.

**Left.** That exception, which `tests/known_issues/test_variables.py` shows. Without it, every job with an unseeded field would be asked to choose.
