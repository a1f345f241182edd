# Writes that threads made at once through one descriptor were lost

Status: partly fixed

**Found by** an independent tester (a model). Four threads each wrote a record into a file that had been saved at its full size. `run` exited with 0, and three records came back as zeros.

**Cause.** The tracer reads a descriptor's position before the call runs. Another thread's write could still be under way, so all were noted with the same range, and a save took the rest for unchanged.
Forked processes, and the file's end in an append, had the same fault.

**Fix.** A call that depends on the position or the end first waits until the rank's other calls on that file have returned. A lone writer, and writes with their own offsets, never wait.

**Cost.** With four threads, a write of one byte takes 78 to 96 µs, against 57 to 59. With one it takes 59 to 70, against 55 to 69 (three runs each). The check before a second write reads one file in `/proc`, which was not measured.

**Still open.** A seek or a read by another thread can move the position in that same moment. Where such a program's bytes land is a race under `mpiexec` too. The tracer sees that afterwards, when the bytes
that a rollback needs are gone, so it stops the job by name. That holds for every call that writes at the position, including `splice`, `copy_file_range` and `pwritev2`.
It used to miss the race if another write came before the first had returned, as when each thread seeks and writes with no lock. Now the first is checked before the second runs.
It still misses a race in which a second seek puts the position where it should be. These ways were weighed, and not built:

- To stop at every seek and read would slow every job that reads files, and not only those that race.
- To reserve the range with a seek, and write there with `pwrite`, would break threads that each seek to the end and write, which are right today.
- To read the bytes back would stop ranks that rightly overwrite each other in one shared file.

**Test.** `test_each_of_several_writes_at_once_through_one_descriptor_is_told_with_its_own_range` in `tests/snapshot/test_file_events.py`, and `tests/snapshot/test_raced_position.py`. What is open is in `tests/known_issues/test_ranks.py`.
