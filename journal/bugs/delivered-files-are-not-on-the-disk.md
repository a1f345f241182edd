# Files that were reported as delivered were not on the disk

Status: open

**Found by** an independent tester (a model), who cut the power of a loop device. After `result --files` and `delete`, the only copy of a result was empty. After `run`, `attach` exited with 0 and left five files of 40 empty, or doubled lines in a log.
The journal had admitted that output can double if its writer is killed too.

**Cause.** Nothing was flushed. So a note could reach the disk before its file, or a file before its note. The same held for the record of how much output had been written.

**Fix.** A sync flushes the notes that begin its steps, then takes the steps, then flushes the files and their folders, and only then notes their ends and reports.
The writer of the output notes where in a regular file each write begins, and flushes the output and a copy of its records each second and at its end. `attach` passes over what the file has already, and after a power cut goes back to that copy.

**What remains.** No file or line is lost. But with several ranks, or with remarks in the same file, a power cut can repeat the last second's lines. What has gone into a pipe cannot be looked at, so there a writer that is itself killed can repeat one write.

**Cost.** See [syncing](../syncing.md#the-folder-keeps-its-notes-and-both-are-on-the-disk).

**Tests.** `tests/programs/test_whole_files.py`, `test_drawn_appends.py`, and `tests/cli/test_writer.py`. The expected failure is in `tests/known_issues/test_syncs.py`.
