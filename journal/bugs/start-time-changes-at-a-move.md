# After a move, psutil took a rank's processes for others

Status: partly fixed

**Found by** an independent tester (a model). A `psutil.Process` that was kept from before a move said that its process was gone, and the job failed.

**Cause.** A restored process is new to the kernel, so its start time in `/proc/PID/stat` changed.

**Fix.** The image has that time, and the tracer hands out a corrected copy of the file. Setting the time namespace back was rejected, since the rank's clocks would go back with it.

**Cost.** After a move every `open` stops at the tracer. That is new only for a Python job in a shared directory.

**Still open.** The copy is as of its opening. So a restored process's `stat` that is kept open and read again shows the old counters, as it already did in plain mode.

**Test.** `tests/programs/test_start_time.py`, and `test_old_and_new_processes_keep_their_start_times`. What is open is in `tests/known_issues/test_moves.py`.
