# Files were stored in part at an orderly end

Status: fixed

**Found by** independent testers (models), some starting from public reports.

**How it showed.** Snapshots that a pool was still writing, and buffered log records, were missing after a shrink, a suspension
or the end. An HDF5 file that was left open could not be read.

**Cause.** The folder was stored without waiting for threads or pools. HDF5 marks a file as open until it is closed.

**Fix.** `writers.settle` waits for queued work, but never for an idle thread, and then flushes handlers, streams, HDF5, C and
Fortran. At the end it closes files and archives. In any other stored copy, HDF5's mark is cleared. Work that shows no progress
for 20 s is named in the log. Files above the working directory are in the entry on a checkpoint's files.

**Cost.** A checkpoint waits for background writes, which used to overlap with it.

**Tests.** `tests/ranks/test_files.py`.

**What failed.** A thread could take from its queue before it had been noted as the job's, and was then not waited for.
