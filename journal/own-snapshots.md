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
