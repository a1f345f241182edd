# A wall between a rank and its worker

Most isolated Python jobs now have a template again: see [starts and ends](starts-and-ends.md#a-template-for-an-isolated-job).

## The problem

After a plain `up`, an ordinary user's job [read the operator's token, and another user's stored result](bugs/jobs-are-not-isolated.md). Roles guarded only the API.

## Where the wall stands

| option | against |
| --- | --- |
| A Unix user for each owner, and a store key for each job | It needs root, and a store that issues keys. A folder store has none. Not built. |
| Wall in the whole worker | The worker needs the store's key, which opens every job's data. |
| **Wall in the rank** | The worker acts for the rank, so each such act must be checked. Chosen, since only workers need keys, and the fence round writes was there to extend. |

## What a rank may read

A first trial allowed `/usr`, `/etc`, `/opt` and Ebbtide's Python, and left the rest to a list of the operator's. Every job that reads `/data` or uses its
owner's conda would then have stopped until somebody edited the cluster file. A bare list of secrets fails the other way: `~/.ssh` is as good as the token.

So the wall closes the cluster's folders, its user's home and `/run`, and leaves the rest to the files' modes. Landlock only allows whole folders. The wall therefore
walks from `/` towards each closed place, and allows what lies beside the way and is not private. That gave 81 places here, in 4 ms. The same list makes the
rank's root. Covering the closed folders with empty mounts would be shorter, but it fails open: the kernel drops a mount whose folder NFS has invalidated (reasoned).

A job names its own Python, so that cannot open any folder it likes. It opens one that has the marks of an environment, which a job cannot make in a closed place.

## A refusal must not change the answer

`except OSError: use the default` turns a refused read into another answer. The tracer therefore looks at the result of each call on an outside path that exists, and stops
the job if the worker could have made that call. Judging afterwards needs no second model of modes, mounts and Landlock. What we had not foreseen:

- The loader, Python and `realpath` ask about every folder on their search paths. So the tracer answers `stat` for a private path, as the kernel does without namespaces.
- A folder on the way to a closed place has only some of its names in the rank's root, so the tracer lists the host's.
- A mount shows the old folder after the host has replaced it. The tracer compares the two, and stops the job.
- `bash -l` and `git` stopped at `~/.profile` and `~/.gitconfig`. A `HOME` of the rank's own would have made `~/table.txt` silently absent, so only a short list of such files is the rank's own.

## Landlock, by its documentation

| version | brings | without it |
| --- | --- | --- |
| 1 | Reads, writes and names; no access to other processes' memory or descriptors | No wall. |
| 2 | Renames and links between folders | Every such rename fails, so no wall. |
| 3 | `truncate` | The rank's mounts are read-only. |
| 6 | A scope for signals | The rank's process namespace does that. |
| 9 | Connecting to a socket by its path | Closed folders are not mounted. |

So version 2 will do with namespaces, and plain mode needs 9. The tests ask this kernel, which has 11, for only the rights of 2, 3 and 6. No older kernel was tried.
None of these versions covers `stat`, `chmod`, `utime` or an `O_PATH` open. In plain mode a rank could thus have held another job's file by `O_PATH` until that was removed, and got its
contents from its own image. A save now refuses such a descriptor. The trial also scoped abstract sockets, but ranks wake each other through those, and each rank is a domain of its own.

## Root

Under Landlock, root still read its parent's environment, and root's files are the host's secrets. So ranks run as `nobody`, whose id is the same on every host. Their trees are given to that
account when they are built. A rank takes the account's id for files as soon as its root is built, and the rest last, since a restore needs root's rights to choose process ids.

- Python lay under `/root`, of mode 700. The rank's root has its own folders on the way to each place, so no mode of the host's is changed. Without namespaces that cannot be done, so root in plain mode takes only operators' jobs.
- We took root to have every right. Here it lacked `CAP_SYS_RESOURCE`, and every save failed at `prlimit`. The tracer's thread now takes the account's real id for that call.
- On EC2, one rule of `nft` closes the metadata service to the account. It was tried in a network namespace, against a mock on loopback. A routing rule would need no package, but a socket that is bound to a device passes it (reasoned).

## The worker as a deputy

The tracer copies across mounts, makes placeholders and opens a restored rank's files, and the journal links and reads what a rank changes. A rank can put a link in the way between
any check and its use. These now open their paths with `RESOLVE_NO_SYMLINKS`, and act through the descriptor. That is simpler than `RESOLVE_BENEATH`, since the tracer has resolved the path already.
Landlock on the tracer's thread would have been one rule for all, but a tracer must be outside its tracee's domain or an ancestor of it, and a confined process cannot mount.

Reading the code found further ways, all closed: a link in place of the rank's `shm` folder, which a restore mounted; a bundle's link named as standard input, or lying in the way of its large files;
and a removed file named like the tracer's copies of `/proc`.

## Hosts that cannot

Such a machine refuses the job as one that cannot start it, which the controller already handles. A trait that the allocator matches would save those attempts, but would be a second kind of
arithmetic. A pool with only such machines is billed for 12 attempts.

## What it costs

Three runs each, the worst shown, on three cores of a host with a load of about 150, so only the large differences count.

| | an operator's | isolated |
| --- | --- | --- |
| `true` on 2 ranks, from submission to end | 0.6 s | 0.3 s |
| Opening an outside file | 178 µs | 267 µs |
| `Heat`, 2 blocks on 2 workers | 1.3 s | 1.8 s |
| `Heat`, 16 blocks on 2 workers | 3.6 s | 24 s; the best run took 11 |

The last is the lost template, which runs the job's Python with the job's variables before any wall stands. A template inside the wall would win that back, but its forks must still mount.

LAMMPS with Open MPI, and OpenFOAM from conda with MPICH, each gave the bytes of a plain run after two resizes, a killed worker and a resume. LAMMPS did so as root, as a user and in plain mode,
and from a save of the release before. Buckets, NFS, Slurm and EC2 itself were not tried with isolated jobs.
