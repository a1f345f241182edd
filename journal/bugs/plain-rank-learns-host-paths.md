# Without namespaces, a rank learnt the host's paths, and could not name a socket

Status: fixed

**Found by** an independent tester (a model). A program found its own folder in `/proc/self/maps`, as the `whereami` library does. After a resumption that folder was gone, so the program
missed its optional settings, and completed with 6 in place of 42. Another could not bind a Unix socket in its directory by a path of 47 bytes.

**Cause.** The tracer corrected `readlink` and `getcwd`, but not `maps`, `smaps`, `numa_maps` or `AT_EXECFN`. It shortened only the addresses of sockets in the rank's home.

**Fix.** The rank opens a corrected copy of those three files from its start, as it does of `stat` once restored. The given path is put back at `AT_EXECFN`, as it already was in a script's arguments.
Keeping the host's paths as aliases was the other choice, and is cheaper. But a program could not compare such a path with `getcwd`, or pass it to another rank.

A socket elsewhere is reached through a link in the home to its folder (`snapshot/socket_addresses.py`). With namespaces that is done when the rewritten path is too long.

A restored rank also saw the host's process id in `SCM_CREDENTIALS` and in a pidfd's `fdinfo`. Both are now translated (`snapshot/plain_credentials.py`). For that, each `sendmsg` of such a rank stops,
and each `recvmsg` of a process that has asked for credentials.

**Cost.** Without namespaces, opening and reading `maps` took 0.25 to 0.56 ms before, and takes 2.1 to 3.1. Starting a program took 4.2 to 4.4 ms, and takes 3.7 to 4.4 (three runs each, at a load of 55 on 32 cores).
With tests on the same cores, `maps` took 0.7 to 1.6 ms against 4.4 to 5.4, and a start 7.1 to 11.9 against 8.3 to 13.6. The stops of `sendmsg` were not timed.
A rank that was suspended with a host's path already in its memory keeps that path.

**Test.** `tests/snapshot/test_learnt_paths.py`.
