# `--from` parted a library's object from itself

Status: fixed

Nothing is rebuilt or merged any more: see [starting from a state](../starting-from-a-state.md).

**Found by** an independent tester (a model).

**How it showed.** A job added a `ufloat` of `uncertainties` from its constructor to a sum in each step. Submitted `--from`, the sum's error was 20.3 and not 23.1, with no warning.
Release 0.4.0 does the same.

**Cause.** The sum had changed, and was taken with a saved copy of the `ufloat`. The variable that held the `ufloat` had not, and was left as built. The library took the two for independent.

**Fix.** `job/ranks/rejoining.py` puts the build's object in place of an equal copy, if its class tells objects apart by identity. It follows collections, plain tuples and attributes.

**Open.** A new tester (a model) found that objects in named tuples, in arrays and inside a library's other objects are still parted. Rejoining those
too was undone: another tester showed that it parted an XML tree's elements from frozensets and iterators that held them, which 0.4.0 runs rightly.
It is now done only for a class whose own `__hash__` uses `id`, as that of `uncertainties` does. If a copy of such an object is still held afterwards,
as by a named tuple, the job stops. Other classes are still parted: `tests/known_issues/test_variables.py` has the case.

**Test.** `test_a_job_that_starts_from_another_does_not_part_a_librarys_object_from_itself` in `tests/ranks/test_holders.py`, and the test after it.
