# With no shared folder, some jobs that 0.5.0 ran now stop

Status: fixed

**Found by** its author (a model). Blocks that fill one map or HDF5 file, or list a folder in which others write, fail by name.

**Cause.** A load from a map makes no call, so nothing shows whether a rank has read another's bytes. Nor does a listing show which names are wanted.

**What that left.** The cure is [to keep such a job on one machine](../a-common-logs-length.md#listings), which needs a new kind of constraint in the allocator. It was not built.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md), so this is now a documented requirement and no longer a late surprise: ranks share files only in `stores.shared`. `configure` asks for one, and without one `submit` and `run` say at once that the directory is read-only. A job whose blocks only list a common folder runs with `--folders each`.

**Cost.** Blocks that fill one file still need a shared file system, as they do under `mpiexec`.

**Test.** `tests/cli/test_file_rules.py`.
