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
| **Patch the process's copy of the vdso** | Chosen. It jumps to code that makes the system call, with a mark that the filter passes, and adds the offset. |

Absolute deadlines stop at the tracer, which takes the offset off again. An `exec` is patched too. A test moves ranks between hosts whose clocks are 35 days apart.

## Paths

A rank's folders differ on each host and attempt. With namespaces they are mounted at `/ebbtide-rank`, in a new root, since only root can make a
folder in `/`. The prototype mounted over `/var/tmp`, which hid users' files. A mount point made in `/tmp` could be removed by a cleaner.

In plain mode the tracer walks each path, and rewrites those that lead there. So `stat` takes 46-53 µs against 2.2, and starting Python with NumPy
and SciPy takes 680-710 ms against 270-350. A [template](rank-templates.md) imports untraced, and avoids that. The kernel passes a script its real
path. At first that prefix was kept in the image and translated. But `mkdir -p` and `readlink -f` walk a path one folder at a time, and the folders above
the prefix are not on the next host. Now the tracer puts the given name back into the script's arguments after the `exec`.

## Ids

At first a rank with child processes was refused. Their ids pass through `wait`, signals, groups and `/proc`, and we could not show that list to be closed.
That shut out every wrapper script and process pool in Docker and on Ubuntu 24.04. But the table of system calls is closed, so the list is too:
going through the calls that it lets pass gave about 50 that take or give an id. `snapshot/plain_ids.py` has them.

| a new task in a restored rank | outcome |
| --- | --- |
| keeps the host's id, and a clash kills the rank (the prototype) | Containers all count from 1, so clashes would be common. |
| keeps the host's id, and after a clash ends unseen while its parent tries again | It served for threads. A process would send a stray `SIGCHLD`, and could get the id of one that ended before the move, so `tmp.$$` would come twice. |
| **gets the next id of the rank's share** | Chosen. The shares lie above the kernel's largest id, so they meet no host's, and still have 7 digits. The parent waits until the tracer has written the id where `clone` put the host's. |
| has such an id from the rank's start | Every `getpid` would stop, and priority-inheriting mutexes would break in ranks that never move. |

Any other id gives `ESRCH`, as in a namespace. Before, it went to the kernel as it was, so `kill $pid` for a child that was long gone could hit a stranger on
the new host. `getppid` had also changed silently at a move, which a watchdog takes for its parent's death.

`/proc` could not be left out. `while ps -p $solver` would end at the first move, and the script would go on with half a result. So listings are rewritten,
and `stat`, `status` and `children` are opened as translated copies. Reads of their descriptors stop, which [keeps them fresh](bugs/start-time-changes-at-a-move.md).

Left out: the ids in a socket's credentials and in `/proc/locks`, and mutexes whose words the kernel reads. A script that runs `ps` without a pause is nearly
always in the middle of a listing on a busy host, so [a save lets it finish](bugs/reader-of-proc-is-not-saved.md).

## As built for 0.6.0: plain mode

Without namespaces, Ebbtide translates a rank's paths, and after a move its process ids and clocks too.

- Each call that names a path takes about 50 µs. After a move, so does each that takes or gives a process id.
- Until its first move a rank has its host's ids, so ranks on two hosts can have the same, as under `mpiexec`.
- After a move a rank sees only its own processes, as it does with namespaces. In `/proc`, files other than a process's `stat`, `status` and `children` show the host's ids.
- A moved rank is stopped, with an error that says why, if it contends for a priority-inheriting mutex, if it calls `exec` while it holds a robust one, or if it reads a
  `signalfd` with `readv`.
