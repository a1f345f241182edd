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
| The counters in a process's `stat`, `status` and `io` started again. | Only the start time in `stat` was corrected. | The rank opens a corrected copy of each. |
| So did those in `sched`, `schedstat` and a thread's `io`. | The same. | A moved process that opens one stops by name. |
| `waitid` gave only what a child had used since the move, and both waits gave nothing for a child that had ended before it. | An ended child is made anew, and exits at once. | A capture asks for its usage with `WNOWAIT`, and the tracer adds that. |
| A file's `ctime` was the time of the restore, so `max(files, key=os.path.getctime)` chose another file. | Nothing can set a `ctime`. | Until the file next changes, the tracer shows the one that the rank has seen, or else the file's `mtime`. |
| A folder on a host's own disk was listed in the new host's order. | The order depends on the file system's history and on a random seed. | The image has a checksum of each name that the rank has listed there, and the tracer gives that order again. |

**Cost.** A capture after a listing of 10,000 names took 15 to 23 ms, against 6 to 8 (three runs each). A polled `getrusage` takes 1.2 to 1.3 µs from Python, against 1.1 to 1.4 (three runs each).
After a move, a `wait4` that asks for the usage stops twice, which was not measured.
With the last five rows, the capture of a small Python process takes 8 to 9 ms, against 6 to 8, and that of one which has asked about 10,000 files 62 to 83 ms, against 67 to 71 (three runs each, on a busy host).

LAMMPS under Open MPI, OpenFOAM's `icoFoam`, and a program that calls OpenMP and reads nearly all that psutil offers were moved and rolled back under `ebbtide check`. None was stopped.

**Options that lost.** To show `mtime` as `ctime` from the start needs no notes, and to sort every outside listing needs none either. But both change what a rank that never moves sees,
so its answer could differ from `mpiexec`'s. A folder on a file server has one order on all hosts, and is left alone.

**What a move still changes** is in [the manual](../../docs/limits.md#what-changes-at-a-move). It is what two hosts differ in under `mpiexec` too, and times that no two runs share.
One case was an estimate: a file whose last change before the move was a rename or a `chmod`, and about which the rank had never asked, showed the time of its last write.

**Test.** `tests/snapshot/test_moves.py` and `tests/snapshot/test_counters.py` have one for each row.

**Open again.** An independent tester (a model) noted that the estimated `ctime` is false, and we reproduced it after a `chmod`.

**Fix.** The tracer now notes each file in the job's folder that the rank renames, links or gives other attributes, as it does those that the rank asks about.
Each costs every capture an `lstat`. After 10,000 changes of mode, a first save took 589 to 792 ms, against 552 to 716 (three runs each, on a host with four times its load).

**Left.** Such a change by another rank, or in `TMPDIR`. The former needs the `ctime` in the listing of the job's folder, which is a stored format. The expected failure is in `tests/known_issues/test_other_answers.py`.
