# Reading the CPU time after a move

The threshold for diverting is now 50 readings a second: see [what workers cost](what-workers-cost.md).

**Problem.** The kernel starts a restored process's CPU time at zero, so the tracer stops each reading to add the earlier time. gfortran's `cpu_time` calls
`getrusage`, and solvers put it round inner loops. An earlier cure patched the vdso at the next freeze. It covered only the process's clock, and needed a
second patch in each forked child.

These are microseconds for one `cpu_time`, in three runs of 200,000 calls on a very busy host. Its load swells the figures for stops.

| | with namespaces | plain |
| --- | --- | --- |
| never moved | 0.62-0.76 | 0.62-0.71 |
| moved, with a stop at each call | 104-166 | 94-144 |
| moved, and diverted | 1.02-1.08 | 0.94-0.95 |

| option | verdict |
| --- | --- |
| Let the time start again | Intervals go negative, and a solver that stops at a CPU limit never does. |
| Preload a library | It misses static programs, and a script can drop the variable. |
| Overwrite all of glibc's wrapper | Signals arrive just as a call returns. A rank that is in such a handler would return into the middle of the new code. |
| **Replace the wrapper's first instruction** | Chosen. Five bytes jump to a new page nearby, which calls the stub. The rest still works, by the slow way. |

The tracer patches only the place at which it has seen the call, and only if the bytes there are the known ones at a function's start. It does so after 100
readings within 0.1 s of CPU time, with the process's other threads stopped. Anything else, such as `syscall(SYS_getrusage)`, stays slow and right.

The stub looks the earlier time up by the caller's process or thread id. That costs a second system call, but one function then serves `getrusage`, both CPU
clocks and plain mode's monotonic clock. A new thread or child is not in the table, so forks need no handling.

A thread may be saved between its reading and the addition, even beneath a signal handler. Each table therefore has a random stamp, and the function starts
again if that has changed. The old patch had this race, by reading; it was never seen.

`times`, the time of children, and another process's or thread's clock used to start again silently. They are now corrected, always by a stop.
