# A test failed now and then, since another rewrote a file that it was shipping

Status: fixed

**Found by** a run of the whole suite: `tests/upgrade/deck.txt changed while it was being shipped`.

**Cause.** `submit` builds a job in its own folder. Three jobs of the tests write a file in their constructors, so they
wrote into `tests`, which other tests ship at the same time. The files had been committed, which hid the writes.

**Fix.** Those jobs are submitted from a copy, and the files are gone. The product's refusal was right.

**Test.** None shows the race. `tests/conftest.py::copy_of` makes the copy.
