# Private mode misses a common log's length, and a folder that serves as a lock

Status: fixed

**Found by** its author (a model), by reasoning. `tell` or `fstat` on a log that several ranks append to gave the length of the
rank's own part. And every rank's `mkdir` of one name succeeded, so each could think that it came first. So did every rank's `flock`.

**Cause.** Both must be allowed with no shared file system. Python asks for the position and size of each file that it opens, and `makedirs` ignores
the error, so the calls do not show whether the job uses the answer.

**First fix.** The coordinator settles which `mkdir` came first. A lock counts as a need, and so does [a question about the length](../a-common-logs-length.md).
[The options](../files-like-mpiexec.md) are in the journal.

A rank that looked for a folder before it made it did not find another's. Now [a lookup asks too](../node-local-names.md#a-folder-that-a-rank-looks-for). And `fstatat` and `syscall`, which went round the
wrappers, are wrapped.

**What that left.** A folder's times, mode and count of links are those of the rank's own copy. `stat` does not show whether they are wanted, and to call it a need would stop every `isdir` and `makedirs` of a common output folder.
The coordinator could keep each folder's true status. But each new name and each such `stat` would then cost a round trip, in nearly every job that writes files, so that was not built.
A trial counted such a `stat` as a listing, which is what the time depends on. Ranks that only make a common folder and write their own files in it were then stopped.
To count only Python's `getmtime` as a need would leave `os.stat` and every other language as they are. The mode that is saved and brought back is [now the right one](common-folder-loses-its-mode.md).

A dynamic program that makes the call in assembly still gets the length of its own part. To hear it, the filter would have to stop `fstat` and `lseek` by the caller's address. This part has no test of its own.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): nothing infers whether ranks share a file any longer. They have one directory, as under `mpiexec`, unless the job says `--folders each`. The code that this bug was in is gone.

**Cost.** A job that writes needs a shared folder, or that option.

**Test.** `tests/directory/test_folders.py` and `tests/directory/test_on_a_cluster.py`.
