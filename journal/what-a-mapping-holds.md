# What a mapping or a deleted file holds

**Problem.** [Several silent differences](bugs/ranks-can-tell-a-snapshot.md) had one cause: `/proc` does not show some fact about a mapping or a deleted file.

## Which open file a mapping was made through

A mapping keeps that open file's `flock` after the descriptor is closed. A restore opened the file anew, so the lock went too early.

| option | verdict |
| --- | --- |
| Refuse a rank that has a file both locked and mapped | It misses a lock that is taken after the move, and would pin ordinary jobs. |
| Assume the descriptor that has the same file, or the same number | A guess. `numpy.memmap` closes its file, and a later `open` gets the number. A lock would then linger, and the job would hang. |
| Follow every `dup`, `close` and `recvmsg` | A stop at each `close`, and one missed route is a wrong answer. |
| **Mark the open file itself, with `F_SETSIG`** | Chosen. The kernel carries the mark through all of those. |

The same marks say exactly which locks only a mapping holds. That replaced `/proc/locks`, which took 27 to 40 ms and names no holder. The loader's mappings,
and those of the system's files, are not marked.

At first a mapping that `mremap` had moved took the file's only known mark. That was a guess, and a drawn program made a read-only mapping writable by it. Now `mremap`
stops too, but only in a process that has a marked mapping.

## Whether a shared mapping may be written

To spare reading `smaps`, this was taken from the mode of the mapping's link in `/proc/PID/map_files`. But the kernel caches that link by its addresses, and does not
renew the mode. A `numpy.memmap` opened with `r`, and later with `r+`, gets the same addresses. It was then taken for read-only, so the journal was not told of it at a thaw, and a
restore would open its file only to read. One run in a long sweep showed the reverse. Now `smaps` is read whenever a rank has a read-only shared mapping that is not the system's.

## The bytes beneath a private mapping of a deleted file

Only root can open such a file again, and every upgraded library is one, so refusing was no option. The process's own pages hide the file's. Forking to drop them
would use up an id and make every page fault. `mremap` with `MREMAP_DONTUNMAP` moves them aside and back with no copy, which leaves a second, clean mapping.
At first only the mapped part was saved, and a drawn program that made its mapping longer found the rest missing. The second mapping is now stretched to the file's end.

## Other names, and other hosts

A mapping shows no link count. So the tracer notes the count when the rank removes a name. If other names may be left, the job's directory is searched. Elsewhere
the rank is refused, unless the job has not touched the file, as with a package that was upgraded.

Nothing shows whether another host has a deleted file open. On a local disk none can, and on NFS its use fails aloud. On other file systems the rank is refused,
unless it [made the file in its own `TMPDIR`](bugs/scratch-file-shared-through-files-is-parted.md). This was tested with a pretended type of file system, and not on Lustre.
