# After a move, psutil took a rank's processes for others

Status: fixed

**Found by** an independent tester (a model). A `psutil.Process` that was kept from before a move said that its process was gone, and the job failed.

**Cause.** A restored process is new to the kernel, so its start time in `/proc/PID/stat` changed.

**Fix.** The image has that time, and the tracer hands out a corrected copy of the file. Setting the time namespace back was rejected, since the rank's clocks would go back with it.

**A regression.** The copy was as of its opening, so a `stat` that was kept open showed old counters. In plain mode that also held for `status` and `children`.
Now reads of that descriptor and its duplicates stop, and one from the start writes the copy anew, as the kernel does with its own text. An image says which file a copy shows.
Reading the real file and correcting the result was rejected, since a read can end within the field.

**Cost.** After a move every `open` stops at the tracer. That is new only for a Python job in a shared directory. Reading a restored process's `stat` takes 520 to 760 µs, against 400 to 410.
That is from before the copies were renumbered (three runs each).

**A second regression.** A filter cannot be taken back, so reads of the next file with that descriptor's number stopped too. Another tester's `fread` of 400 MB took 4.9 s, against 0.17.
A copy now gets a descriptor from 768 on. Only a number to which the program duplicates it stays slow, at about 50 µs a read until the next move.

**Test.** `tests/programs/test_start_time.py`, `test_old_and_new_processes_keep_their_start_times` and `test_a_stat_file_that_is_kept_open_after_a_move_shows_new_figures`.
