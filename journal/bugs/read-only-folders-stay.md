# A job's read-only folders stayed for good, and `down --erase` failed

Status: fixed

**Found by** an independent tester (a model)

**Cause.** `shutil.copytree` keeps a folder's mode, and a user other than root cannot empty a read-only folder. The clean-up ignored the error.
Our tests run as root.

**Fix.** Whatever removes a job's folders first makes them writable. It follows no link.

**Test.** `tests/cluster/test_read_only_folders.py`.
