# Moving ranks where there are no namespaces

## The problem

A process remembers its ids, its paths and readings of the monotonic clock. Namespaces keep all three, but Docker and Ubuntu 24.04 deny them. The
prototype's plain mode translated ids only, and refused any host with less uptime. That is every machine that has just been launched.

Docker's default seccomp profile also denies `clone3`, `kcmp` and `pidfd_getfd`. The prototype used all three, so it could not have worked there.
Now `clone` makes tasks, their flags are noted at birth, and the rank itself is made to ask about its sockets. Two descriptors are one open file if a
flag that is flipped through one shows in the other. The tests deny the same calls with a filter. They have not run in Docker itself. A host finds
its mode by saving and restoring an empty rank, in 40 ms.

## The clock

| option | why not |
| --- | --- |
| Let it jump | Going back stretches every deadline by the difference in uptime. |
| Hide the vdso, and stop at each reading | A stop costs over 20 µs, and a reading 0.07. |
| Preload a library | It misses static programs, and glibc's own calls. |
| **Patch the process's copy of the vdso** | Chosen. 73 bytes make the system call, with a mark that the filter passes, and add the offset. |

Absolute deadlines stop at the tracer, which takes the offset off again. An `exec` is patched too. A test moves ranks between hosts whose clocks are 35 days apart.

## Paths

A rank's folders differ on each host and attempt. With namespaces they are mounted at `/ebbtide-rank`, in a new root, since only root can make a
folder in `/`. The prototype mounted over `/var/tmp`, which hid users' files. A mount point made in `/tmp` could be removed by a cleaner.

In plain mode the tracer walks each path, and rewrites those that lead there. So `stat` takes 46-53 µs against 2.2, and starting Python with NumPy
and SciPy takes 680-710 ms against 270-350. A [template](rank-templates.md) imports untraced, and avoids that. The kernel shows a script its real
path, so that prefix is kept in the image, and translated from then on.

## Ids

The prototype killed a rank if a new thread got an id that a restored one remembered. Containers all count from 1, so that would be common. Now the
newborn ends before its first instruction, and its parent calls `clone` again.

Child processes are refused. Their ids pass through `wait`, signals, process groups and `/proc`, and we could not show that list to be closed.
