# Three new cares over file calls failed right programs

Status: fixed

**Found by** an independent tester (a model), who compared scripts with `mpiexec`. Each had worked in 0.6.0.

| what happened | cause | fix |
| --- | --- | --- |
| A job made no progress once a write that does not block had filled a named pipe in `/dev/shm`. | [A short count](short-write-passes-for-whole.md) was taken for a full disk, whatever the kind of file. | Only a regular file's counts. |
| A thread was waiting to open a named pipe when another called `chdir`. It made a plain file in the new directory, and the reader hung. | [Taking turns](../destroying-through-a-descriptor.md) interrupted the open, and the kernel began it again. | A thread that sleeps in an open has taken its folder, and is left alone. |
| An ordinary user's worker crashed at each attempt, when its rank made a read-only file through a link to `/dev/shm`. | The tracer emptied the new file, which its mode forbids. | An empty file that may not be written is left as it is. |

**Cost.** Not timed: two reads of `/proc` at a `chdir` that meets another thread's call, and one `access` for each open that empties a file.

**Test.** `test_nor_is_one_that_fills_a_named_pipe_in_shared_memory` in `tests/snapshot/test_file_events.py`, and the last two of `tests/snapshot/test_raced_paths.py`.
