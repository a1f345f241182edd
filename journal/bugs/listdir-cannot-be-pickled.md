# A rank could not give `os.listdir` to a pool

Status: fixed

**Found by** an independent tester (a model). `Pool.map(os.listdir, folders)` raised `PicklingError`.

**Cause.** To mark the importer's listings, a rank replaced `posix.listdir`, where `pickle` expects to find the very same function.

**Fix.** Only the importer's own module gets the other function.

**Test.** `tests/rank/test_pickled_listing.py`.
