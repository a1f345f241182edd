# Every job with LLVM's OpenMP failed at its first save

Status: fixed

**Found by** an independent tester (a model). It named `/dev/shm/__KMP_REGISTERED_LIB_…`, as a need of another rank's file.

**Cause.** The library opens `/dev/shm` only to see that it is there, and any open of a folder counted as a listing.

**Fix.** Only reading its entries counts.

**Cost.** It was not measured.

**Test.** `tests/directory/test_node_names.py`.
