# Some ids, counters and bindings changed at a move

Status: partly fixed

**Found by** an independent tester (a model), from what the manual and the journal admit. Each row has been reproduced, and none gave a warning.

| after a move | cause | fix |
| --- | --- | --- |
| An inode number that the rank knew only from a long listing changed. | Only the last 256 listed names were kept, since each cost every capture a `stat`. | A capture lists those folders again, which gives all numbers with no `stat`. |
| The CPU clock with the id -2 started again. | The message library read the kernel's figure by it. | The library marks its calls, and all others stop. |
| A program that bound itself to its old cores, with a whole `cpu_set_t`, left its worker's. | The library made the same call. | The same. |
| In plain mode, `SO_PEERCRED` had the host's process id. | It was not translated. | It is. |
| In plain mode, a robust mutex stayed locked when its process ended. | The kernel looks for the host's id in it. | The tracer puts that in before an exit, a fatal signal or the rank's own SIGKILL. An `exec` stops the rank by name, since it may yet fail. |
| `getrusage` counted page faults, switches and the peak of memory from zero. | Only its times were carried over. | The image has the rest, and the tracer adds them. |
| In a loop that polls `getrusage`, the counters still did. | Such a process is patched to call the stub, which added only the times. | The stub has a new function that adds the rest, for up to 4,000 threads. The old one stays for older images, whose patched processes keep calling it. |
| `wait4` gave only what a child had used since the move, so `time` printed too little. | Only `getrusage` was corrected. | The tracer adds the rest. |
| `/proc/thread-self` showed the whole process, and in plain mode lacked `children`. | It was taken for `/proc/TID`. | It leads to `/proc/PID/task/TID`. |

**Cost.** A capture after a listing of 10,000 names took 15 to 23 ms, against 6 to 8 (three runs each). A polled `getrusage` takes 1.2 to 1.3 µs from Python, against 1.1 to 1.4 (three runs each).
After a move, a `wait4` that asks for the usage stops twice, which was not measured.

**Still open.** The counters in `/proc` start again. A corrected copy of each such file, as `stat` has for its start time, was not built. [The manual](../../docs/limits.md#what-changes-at-a-move) lists more of the kind,
among them the order of a listing and the numbers of closed files outside the rank's own folders.

**Test.** `tests/snapshot/test_moves.py` has one for each row. What is open is in `tests/known_issues/test_moves.py`.
