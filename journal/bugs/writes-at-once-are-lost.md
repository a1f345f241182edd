# Writes that threads made at once through one descriptor were lost

Status: fixed

**Found by** an independent tester (a model). Four threads each wrote a record into a file that had been saved at its full size. `run` exited with 0, and three records came back as zeros.

**Cause.** The tracer reads a descriptor's position before the call runs. Another thread's write could still be under way, so all were noted with the same range, and a save took the rest for unchanged.
Forked processes, and the file's end in an append, had the same fault.

**Fix.** A call that depends on the position or the end first waits until the rank's other calls on that file have returned. A lone writer, and writes with their own offsets, never wait.

**Cost.** With four threads, a write of one byte takes 78 to 96 µs, against 57 to 59. With one it takes 59 to 70, against 55 to 69 (three runs each). The check before a second write reads one file in `/proc`, which was not measured.

**Seeks and reads.** Another thread's seek or read can move the position in that same moment. At first the tracer only looked at the position afterwards, and stopped the job by name if it was wrong.
That missed a second seek that put the position back where it should be, and it excused any write that had made the file longer.

Now a seek takes its turn with the writes to its file. Only `lseek(fd, 0, SEEK_CUR)`, which moves nothing, does not stop. Reads still do not stop, but a read only moves the position forwards,
so the look afterwards always shows one that has raced, and the job stops by name. Where such a program's bytes land is a race under `mpiexec` too.

A seek takes 29 to 40 µs, against 0.6, and a write of one byte 78 to 88, against 67 to 80 (three runs each, from Python, on a busy host). A first trial, which stopped each seek twice and resolved its path, took 600 µs.

| option | why it lost |
| --- | --- |
| Stop at seeks only once a rank has several threads or processes | Every MPI rank has the message library's thread. |
| Stop only the seeks of threads other than the writer | A filter cannot be taken off, and children inherit it. So a solver under a script would stop anyway, and each new thread would cost an injected call. |
| Stop only seeks of descriptors that are open to write | A filter sees only a descriptor's number, which `dup` and `fork` change unseen. |
| Stop at reads too | It would slow every job that reads files, to let a program go on whose own result is a race. |
| Reserve the range with a seek, and write there with `pwrite` | It breaks threads that each seek to the end and write, which are right. |
| Read the bytes back | It stops ranks that rightly overwrite each other in one shared file. |

**Test.** `test_each_of_several_writes_at_once_through_one_descriptor_is_told_with_its_own_range` in `tests/snapshot/test_file_events.py`, and `tests/snapshot/test_raced_position.py`.
