# A fingerprint cannot read a pandas table, and copies a package's compiled object

Status: open

**Found by** an independent tester (a model). 0.6.0 has both.

**`ebbtide.once` fails a job by name if its function can see a `DataFrame`, a `Series` or most kinds of `Index`,** as a method sees all that is on `self`. `--from` takes such an object for changed, though the job has only read it.
Their attributes hold weak references, hash tables and caches. Those cannot be pickled, and they change as the table is read.

**A compiled object is copied as it is pickled,** at `setup` and at checkpoints until something has changed. A `cKDTree` of 23 MiB of points took 39 MiB more meanwhile, and an `io.StringIO` its own size again.

**No fix was tried.** To read pandas only through `pickle` would mend `once`. But `once` and `shared` would then begin to keep tables that they now make anew, and their check of what a value shares with its inputs knows nothing of pandas's copying on write.
A compiled object can be read in no other way.

**Test.** `tests/known_issues/test_package_objects.py`.
