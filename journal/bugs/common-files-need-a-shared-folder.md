# With no shared folder, some jobs that 0.5.0 ran now stop

Status: open

**Found by** its author (a model). Blocks that fill one map or HDF5 file, or list a folder in which others write, fail by name.

**Cause.** A load from a map makes no call, so nothing shows whether a rank has read another's bytes. Nor does a listing show which names are wanted.

**Left.** The cure is [to keep such a job on one machine](../a-common-logs-length.md#listings), which needs a new kind of constraint in the allocator. It was not built.

**Test.** `tests/known_issues/test_files.py`.
