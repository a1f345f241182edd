# One key of a saved `.npz` gave another's array

Status: fixed

**Found by** an independent tester (a model). A result with the keys `a` and `a.npy` was saved, and `numpy.load` gave the first array for both.

**Cause.** NumPy looks a key up among the archive's members first, and `a.npy` is the member that holds `a`.

**Fix.** Such a value is refused by name for `.npz`. HDF5 and JSON hold it.

**Test.** `tests/data/test_saving.py::test_a_key_that_numpy_would_read_as_another_is_refused`.
