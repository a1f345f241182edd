# A job's files on a network file system

## The problem

Every cluster of several hosts keeps a job's directory on a network file system, but until 0.6.0 every test had used one local disk. An independent tester (a model) gave each host its own
mount of GlusterFS or MooseFS. Jobs then lost output, read old files and completed, where `mpiexec` on the same mounts was right. The bugs are
[stale names](bugs/stale-names-on-a-network-file-system.md), [checkpoints from a cache](bugs/checkpoints-read-a-hosts-cache.md), [held files](bugs/held-file-is-saved-by-a-stale-name.md),
[removed scratch files](bugs/removed-scratch-file-breaks-every-attempt.md), [races to make a folder](bugs/workers-race-for-a-folder.md), [links across servers](bugs/racing-removals-on-several-servers.md) and [freed locks](bugs/move-frees-locks-on-fuse.md).

The journal's rule, that the first record wins, was sound, since the server decides it. The mistake was to believe a host's cache. Ebbtide also made that cache worse for the ranks:
its links kept stale names working, its saves cached names that no rank had used, and its moves brought ranks to other caches.

The test host's kernel has no client for NFS, so the design went by nfs(5) and Linux's `fs/nfs/dir.c`. It has since had [one run on real NFS](#on-real-nfs). **Nothing has run on EFS or Lustre.**

## The decision

1. **Each name is refreshed before use,** by workers and for ranks (`base/lookups.py`). `link("/", name)` always fails, but first makes an exclusive lookup, which neither NFS nor FUSE answers from its cache.
   NFS skips that for a missing name, so there a forced `statx` of the folder follows. The same call renews the size of a file that is held open.
2. **While all ranks stand still, each worker settles what they hold** (`snapshot/held_files.py`): it finds each file's present name by its inode, and flushes it.
3. **A machine must pass a trial** before it uses a shared tree (`directory/cache_trial.py`), since no system call gets past a cache inside a FUSE client. Otherwise the job stops, and names the host and the settings.

On a local disk none of this makes a system call, beyond a `statfs` when a tree is opened or saved.

| option | why it lost |
| --- | --- |
| Only ask for mounts without caches | A default must be safe. It also left held files wrong, and making a file took 280 ms on GlusterFS in place of 24. |
| A journal with no links | Tried. It copies whole files during saves, and leaves the checkpoints and the moves wrong. |
| Check each checkpoint against what the writers report | With several writers none knows the size, and ranks would still read stale names. |
| Refresh by an open, a listing or a forced `statx` of the name | Through FUSE each missed some of the replaced, removed and lengthened files. |
| `syncfs` in place of flushing each held file | It waits for other jobs' data, and leaves what GlusterFS's client holds back. |
| Keep a descriptor for each written file, to flush by | NFS would rename a removed file to `.nfs*` for as long as the worker held it. |

## Contents are cached too

We took it that a fresh time makes the kernel drop a file's pages. The trial showed otherwise on its first run. With `stat-prefetch` off, GlusterFS 10.3 keeps old pages for good after
another host has overwritten a file at the same length, also under `mpiexec`. It is that very layer which tells the kernel. So the manual asks for `md-cache-timeout 0`, which keeps the layer and caches nothing.

Jobs are right with either setting. Through FUSE, and [on NFS](bugs/nfs-keeps-old-pages-of-an-open-file.md), the journal reads with `O_DIRECT`, and the tracer drops a file's pages before an open or a restore if its size or times are new.
Mapped pages cannot be dropped, so before a move each rank gives up those of its shared maps.

## The trial

One side looks at five files again and again, while the other replaces, removes, makes, lengthens and overwrites them. Then they change places. Each file keeps a second link, or ESTALE would hide the cache.
The looks never pause, so a slow partner cannot let the cache expire unnoticed, and a round of over 0.5 s is repeated, up to five times. It takes about 0.1 s, once for each machine.

| the other side | why |
| --- | --- |
| **The leading controller, through the folder itself** | Chosen. It is the same in every cloud, and needs no new message. The controller's host must have the mount, which the manual already asked. |
| The roster, at `join` | Only own hosts have one. |
| The job's other workers | Every start would pay, and a newcomer would need a running worker to answer. |
| None: read the client's settings | That knows only the clients that we have seen. |

The two signal by names in a listing. A lock would have been simpler, but on a host that serves NFS from its own disk, a local `flock` does not meet its clients'.
A machine on the controller's own mount passes in any case. But then any other machine tries that mount too, since the trial goes both ways.

| mount | verdict |
| --- | --- |
| GlusterFS: the default, or with `nl-cache` | stops |
| GlusterFS: `md-cache-timeout 0` or `stat-prefetch off`, with the kernel's caches at 60 s | passes |
| MooseFS: the default, or with the kernel's caches at 30 s | passes |
| MooseFS: `mfsnegentrycacheto=30` | stops |

NFS's defaults pass. Until CI runs on NFS, the manual and the EC2 template still ask for `lookupcache=none,actimeo=0`, which makes every path slower.

## Making common names

All workers make the attempt's folder, its lock, `TMPDIR`'s parent and each interval's folder. The plan was to make them under the attempt's lock. But the lock's own folder has the same race,
a checkpoint would wait for it in the event loop, and NFS polls for a contended lock after a second or more. So the server's `mkdir` chooses the maker, and the others repeat their first use until it works.

Appends from several hosts can overwrite each other on NFS, so each worker takes a numbered part of each log by `O_EXCL`. A reader tries the numbers in turn. One list of all workers would have cost a lookup for each of them at every call.

## Costs

One rank of a C program, in a directory eight folders deep, with GlusterFS's server on the same host. Each cell has the best and the worst of three jobs, in ms a call.
The host was overloaded throughout: the load average on its 32 cores was about 26 for the local disk, and 95 to 125 for GlusterFS.

| | local disk, 0.6.0 | local disk, now | GlusterFS, `mpiexec` | GlusterFS, 0.6.0 | GlusterFS, now |
| --- | --- | --- | --- | --- | --- |
| make and write a file | 1.2 to 2.5 | 1.2 to 2.2 | 2.4 to 3.0 | 20 to 37 | 31 to 34 |
| `stat` | 0.11 to 0.14 | 0.09 to 0.26 | 0.002 | 0.003 to 0.007 | 0.5 to 1.4 |
| open, read and close | 0.08 to 0.10 | 0.07 to 0.21 | 0.4 to 0.5 | 0.5 to 2.0 | 1.6 to 2.2 |
| `pwrite` | 0.12 to 0.17 | 0.12 to 0.37 | 0.04 to 0.09 | 0.4 to 2.4 | 0.9 to 1.7 |
| `rename` | 0.4 to 0.6 | 0.4 to 1.1 | 1.3 to 1.4 | 16 to 24 | 20 to 28 |

The column for `mpiexec` has two runs. At a load of 26, making a file on GlusterFS went from 19 to 23 ms to 24 to 30 ms.
At first a `stat` took 2.8 to 4.0 ms, since every folder above the working directory was refreshed too. Only a change needs that folder's true name, so a read now takes any name that still leads there.
A repeated `stat` still stops, where it used to pass the tracer. The pause for a checkpoint was not timed.

## On real NFS

A QEMU guest, in software emulation, booted Debian's Linux 6.1 with the host's files over 9p. It exported an ext4 disk to itself, and mounted that once for each host with `nosharecache` and otherwise the defaults.
Delegations were off, since all mounts are one client to the server. The emulated processor needs XSAVE, as `-cpu SandyBridge` has.

With versions 3 and 4.2 alike, a plain look missed 80 of 80 replaced, removed, made and lengthened files, and a look after `refresh` missed none. The trial passed 12 times of 12, half of them against the server's own disk.
The run found that [NFS keeps old pages too](bugs/nfs-keeps-old-pages-of-an-open-file.md), and that [no MPICH job could be saved on that kernel](bugs/mpich-jobs-are-unsavable-under-yama.md).

## What is left

- On NFS, a file that is removed while a process of the same host has it open gets a `.nfs*` name until it is closed. The worker that stores a checkpoint holds each file while it reads it, so a rank's `rmdir` on that host could fail meanwhile. This is from reading.
- The check for cleaners may notice a loss late, by as long as the host caches a name. The file is in the checkpoint meanwhile.

## Tests

`tests/network` starts a GlusterFS server and clients from volume files, in 0.1 s and with no service of the host. The kernel trusts names, misses and sizes for 60 s there.
With refreshing turned off, 23 of the first 27 tests fail. The drawn program's reference is `mpiexec` with all ranks on one mount, since between hosts it would read what they have cached.
Running the existing tests of `tests/data` on such a mount found the freed locks.
