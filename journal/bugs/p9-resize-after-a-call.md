# NumPy refuses to resize an array that a call has used

Status: fixed

**Found by** the project's own tests; the manual admitted it.

**Cause.** To notice two blocks that pass one array to their calls, the engine keeps a weak reference to it until the hook ends,
and NumPy does not resize an array that has one.

**What would not do.** Keeping only the array's address would refuse correct jobs, since the next block's new array often gets the
address that the last one freed. Letting go when the call returns would miss a block that overwrites the array later, and so turn
this loud failure into a silent wrong answer. A strong reference stops `resize` too, unless it is told not to check, and would keep every
array of an inner loop alive.

**Fix.** Looking up an array's `resize` now drops that array's weak reference (`job/engine/claims.py`). A wrapper would not do, since NumPy counts references.
From Python 3.14 NumPy may count a bound method too, so there the method is left alone. Only 3.11 was tried.

**Test.** `tests/job/test_resize.py`.
