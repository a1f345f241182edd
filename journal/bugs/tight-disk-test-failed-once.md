# A test of tight disks failed once

Status: not reproduced

**Found by** one run of `tests/data/test_tight_disk.py`. Its output was not kept, so we know neither the test nor the error. It may be the failure that [the copy of a base image](base-copy-fills-a-tight-disk.md) explains.

**Tried.** Six runs of the file's nine tests, three or four at a time on six cores of a busy host. All 54 passed.
