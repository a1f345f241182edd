# After a move, psutil takes a rank's processes for others

Status: open

**Found by** an independent tester (a model). A `psutil.Process` that was kept from before a move said that its process was gone, and the job failed.

**Cause.** A restored process is new to the kernel, so its start time in `/proc/PID/stat` changes.

**Options, neither of them built.** The tracer could hand out a corrected copy of that file. A program that keeps the file open would then read
stale counters. Or the time namespace could be set back, but the rank's clocks would go back with it.

**Test.** `tests/known_issues/test_mpi_programs.py`.
