# Saving a rank: our own snapshotter, and not CRIU or DMTCP

Figures are from a very busy 32-core AMD EPYC virtual machine, with Linux 7.3 and Python 3.11. Ranges are of three runs.

## The problem

A rank that is a real process must move between machines and come back after a crash, with no help from its code and without root.

## The options

We ran the same small programs, each holding one kind of kernel state, under each candidate. They were written for our design, so they favour it.

| | right | what went wrong | needs |
| --- | --- | --- | --- |
| a prototype on ptrace | 61 of 61 | | ptrace of its own children |
| CRIU 4.2.1 as root | 54 of 57 | `sleep` and `poll` ended early, and CPU clocks went back | a build from source |
| CRIU as an ordinary user | none | | a capability |
| CRIU in a user namespace | 45 of 58 | the same, and it refused process pools and Numba | the same build |
| DMTCP 5.0 | 23 of 56 | locks, timers, signals and offsets, silently | a build from source |
| a signal handler in the rank | not counted | it cannot stop a thread that blocks signals, or a child that does not load it | |

CRIU took 302-334 ms to dump 256 MB, and 226-237 to restore it. Ours stands for about 42 ms to save 288 MiB, and restored it in 58-75 ms, with one run
at 278. The prototype also tried to fork the rank and save the copy. That cost 180-260 ms in faults afterwards, against 25-97 for a plain copy, so we copy.

## One tracer thread for each rank

The prototype served all ranks from one loop, on SIGCHLD. A restore then held up other ranks for 20-680 ms. Making each injected call a coroutine would
have mended that, but uvloop refuses a handler for SIGCHLD, and a slow file server would still stop the worker's loop. A thread that waits with
`__WNOTHREAD` sees only its own tracees, and its code is sequential. To give it an order, the worker signals the rank's process 1, which ends the wait.

The thread never waits for one id, since the kernel holds back a killed main thread until the others are waited for. What is read counts only if every task
still answers ptrace afterwards. A kill shows there before the memory goes, so it cannot tear an image.

## What a capture costs

A Python process with NumPy and SciPy has about 500 mappings of 90 files. Each figure is the median of 100 captures, without the copy.

| each change, on top of those above | ms |
| --- | --- |
| the prototype, with its search for pages | 22.3-26.7 |
| the rewrite, which finds pages with `bytes.translate` and not NumPy, and classifies each file once | 10.9-11.9 |
| `maps` in place of `smaps`, unless the filter has seen a call that sets a rare flag | 8.5-9.9 |
| parsed lines and paths are remembered | 6.0-8.4 |

We had guessed that injected calls were the cost. They take about 1 ms, and the kernel's writing of `smaps` took 4. Over half of what is left is the
kernel's. The price of leaving out `smaps` is that mere hints on mappings are lost at a move. A restore asks for huge pages for any large, dense mapping.

## What went wrong

| fault | found by | cure |
| --- | --- | --- |
| A saved checkpoint crashed at every restore. Its image had one aligned 2 MiB of zeros: the pause had begun while another thread was still touching the new buffer. It could as well have hit data, silently. | a cluster test; ours always awaited the preparing | A lock in the buffer. |
| A restored rank that spun on `clock()` never froze. We let a thread in the vdso run on for 20 µs, and it was always back inside, stopped by our own filter. | a cluster test | Single steps out of the vdso. |
| A kill within a thread's `exec` hung the tracer, since that thread's id vanishes unreported. | random disturbance | Ask the kernel whether an id exists. |
| A kill early in a restore was reported as an unfit host, or once as a `ValueError`. | 12,000 moves, each hit by a kill or a stop; the first also by the short test | After any error, first see whether the tasks are alive. |
| Restored processes ignored SIGPIPE, as Python does. | the case of a killed child | Reset every handler. |

Not tried: a move between real machines or kernels. The bridge between two kernels' vdsos is tested with an altered copy of one. The prototype took
seven images each way between 6.1 and 7.3.

## As built for 0.6.0: snapshots

A worker traces its ranks, and saves each as an image: its processes, threads, memory and open files. One table says of each system call,
descriptor and mapping whether it is restored or refused. A refusal comes at the capture and names its cause, and the job runs on.
An image comes with the files that it maps, stored once by hash. It holds no credential of the cluster.

From Linux 6.13, where `userfaultfd` is allowed, a checkpoint copies only huge pages and those that have been written (`snapshot/write_watch.py`). Before a move, the new owner builds a
*mould*: a process with a sample of one mover's memory (`snapshot/mould.py`). Each arriving rank is forked from it, so only pages that differ are sent, and the ranks share the rest.

A rank whose job is not an operator's runs behind a [wall](../docs/security.md#isolation) (`snapshot/wall.py`), and comes of no mould. It comes of a template only if that can run the machine's own Python with the machine's own variables (`job/environment.py: harmless_start`). Its worker stands outside,
so it follows no link in that rank's folders (`base/beneath.py`).

## As built for 0.6.0: what is restored

| | |
| --- | --- |
| Memory | Private, shared and locked memory, protections, and mapped files with their locks. Untouched memory stays so, and memory that a fork has shared stays shared. |
| Threads | Ids, registers, names, priorities, and the mutexes that they hold. Their CPUs are [Ebbtide's to choose](../docs/scaling.md#how-adaptive-decides). |
| Processes | Wrapper scripts, pools and other children, also those that have ended and not been waited for; sessions, limits, the umask and the directory |
| Signals | Handlers, masks, queued signals and timers. A pending [signal from outside](../docs/programs.md#how-a-program-ends) is dropped. |
| Clocks | The monotonic, boot and CPU clocks, `getrusage`, `wait4`, `waitid`, `times`, and a process's `stat`, `status` and `io` in `/proc` go on from where they were. |
| Calls under way | A long write, receive or copy is finished. A timeout counts from the start of its call, with [some exceptions](../docs/limits.md#what-changes-at-a-move). |
| Descriptors | `file`, `pipe`, `unix_socket`, `epoll`, `eventfd`, `timerfd`, `signalfd`; with offsets, locks and unread bytes. Also named pipes within the rank. |
| Devices | `/dev/null`, `/dev/zero`, `/dev/urandom`, `/dev/random` |
| Files | A Python job's `TMPDIR`, `/dev/shm` and deleted files travel in the rank's image, so keep them small. A program's `TMPDIR` is kept with its directory. A file that the rank has asked about keeps its `ctime`, and a folder that it has listed keeps its order. |

A traced rank sees the job's directory under `/ebbtide-rank/job` on every host. Its `TMPDIR` and `/dev/shm` are its own, and the host's `/dev/shm` is hidden.
A hard link from one of these to another fails with `EXDEV`, as between file systems. So does a rename, if the file is open or has several links. A debugger cannot attach to a rank, and neither `sudo`
nor a 32-bit program works in one. A program that the user may run but not read fails the job by name. A Python job's ranks run without address randomisation.

The ranks divide 4 million process ids among them, or the host's `kernel.pid_max` before Linux 6.14. Each job begins at a random place in them.
A rank that starts more processes and
threads than its share uses its own ids again, as a host does. **An id that a rank prints is not the host's, so do not `kill` it there.** The numbers of its
descriptors depend on the sockets that MPI has open, as under `mpiexec`.

## As built for 0.6.0: what changes at a move

- The time of day, `rdtsc`, the host's name, the core and the NUMA policy. Two ranks' monotonic clocks no longer agree.
- Earlier CPU time all counts as user time. That of an ended child counts before it is waited for.
- A process's `sched` and `schedstat` in `/proc`, and a thread's `io`, would start again at zero. So a moved process that opens one fails the job by name. The host's own counters, such as `/proc/stat`, are the new host's.
- A file of the rank's that it had not asked about shows its `mtime` as its `ctime`. Times of birth and of access are not kept.
- Outside the rank's own folders, a closed file is the new host's, with that host's device and inode numbers.
- Hints such as `MADV_SEQUENTIAL` and `MADV_HUGEPAGE`, `MCL_FUTURE`, and a socket's name and credentials may be lost.
- A process's `stat`, `status` and `io` in `/proc` open with a descriptor from 768 on, and not the lowest. In plain mode, so does its `children`.
- A pipe has less room if its user has used up the new host's `fs.pipe-user-pages-soft`.
- An edge-triggered epoll may report once more.
- A thread that is bound to a core gets its new worker's cores.
- A file that was replaced or removed while the rank was reading it, such as an upgraded library, keeps the bytes that it had.

What a rank sent over a network is sent again after a rollback.

If a thread reads through a descriptor just as another writes through it, the job fails by name. Hold a lock, or use `pwrite`.

A seek, or a `poll` or `epoll_wait` with a timeout, takes about 50 µs. So does each read, once the rank has set a timeout on a socket or a terminal.

After a move, `times`, the CPU time of children and the clocks of `pthread_getcpuclockid` take tens of microseconds to read. A process that, 50 times a second or more, reads
`clock`, `getrusage` or Fortran's `cpu_time` pays under half a microsecond more for each reading.
