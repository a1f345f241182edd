# A closed table of system calls, descriptors and mappings

## The problem

0.5.0 tried to work out what each block held, and 25 kinds of silent wrong answer or loss remained. A snapshotter that saves what it knows and ignores
the rest has the same fault: DMTCP silently lost locks, timers and offsets. So the default must be a refusal.

`snapshot/table.py` gives each system call a treatment, and the seccomp filter is made from it. A call that is not listed runs, and if it succeeds the
rank is refused by that name. A call newer than the table fails with ENOSYS, which programs must expect anyway. Descriptors and mappings are judged at the
capture, so a socket that has been closed again does no harm.

At first every unlisted call refused the rank for good. Then a helper that calls `setresuid` and ends would have pinned a job for its whole life. Calls
whose effect ends with the process now mark only that process and its descendants.

## Seeing writes

Files must be journalled before they change. The prototype weighed the ways to see that:

| way | outcome |
| --- | --- |
| seccomp user notification | A signal makes `write` fail with EINTR. With a 1 kHz timer, stdio silently lost 0.6-1.0% of its output. |
| `LD_PRELOAD` | It cannot see glibc's own calls. Not run. |
| FUSE | An open took 39-47 µs against 2, and its server would have to move too. |
| a ptrace stop | It cannot be interrupted. Chosen. |

A filter sees only a descriptor's number, so every `write` stopped. These are microseconds with the tracer on the rank's core, in three runs of
`benchmarks/snapshots.py` on a very busy host.

| each change, on top of those above | to stdout | to a pipe | to a file |
| --- | --- | --- | --- |
| every write stops | 22-27 | 21-26 | 48-51 |
| 1 and 2 pass, until a process replaces either and gets a second filter | 0.5-0.6 | 23-26 | 37-47 |
| a pipe is recognised before anything else is decoded | 0.4-0.5 | 20-22 | 46-53 |
| untraced, for comparison | 0.3-0.4 | 0.4 | 0.9-1.0 |

We did not build the general form, which would stop only the numbers at which a file has been opened. A file can also arrive through `recvmsg`, so that
would have to stop too, and one missed route is a silent wrong answer. Writes to files, which cost most, would still stop. A job that makes 2,000 of
them a second on a core loses a tenth of it.

After a restore, reading a CPU clock stops too, [unless it is polled](cpu-time-after-a-move.md). The clock ids -2 and -6 pass, and start again from zero.
