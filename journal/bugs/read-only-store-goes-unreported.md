# A folder store that was read-only, or denied deletions, brought no warning

Status: fixed

**Found by** an independent tester (a model)

**How it showed.** With the store's file system read-only, `delete` exited with 0 and the data stayed. No command warned,
nor did any when the deletions were refused with `EPERM`.

**Cause.** The controller checks the store by deleting an object that does not exist. A bucket can deny that, but a folder
never did. And `EROFS` did not count as a denial.

**Fix.** `EROFS` is a denial. A deletion in a folder is also denied if the folder through which every write goes cannot be
written. That is checked last, so whatever can be deleted still is. The check writes nothing, and so passes on a full disk.
It does not see a single job's folder that was protected by hand; `delete` reports that one.

**Cost.** Two system calls for each batch of deletions. Not measured.

**Test.** `tests/store/test_read_only.py`.
