# A move sent a block's stream to the end of its file

Status: fixed

**Found by** an independent tester (a model): a block's own file had its records in the wrong place, with no warning.

**Cause.** A descriptor stayed listed as a build's after that build had closed it. Another block's restored stream got the number, and was moved as the build's streams are.

**Fix.** A descriptor is the build's only while it stands for the same file.

**Test.** `tests/data/test_build_descriptors.py`.
