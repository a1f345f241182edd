# On GlusterFS and MooseFS, a move or a resume frees a rank's locks

Status: fixed

**Found by** its author (a model), who ran the tests of `tests/data` with the shared folder on GlusterFS. After a move, a second process counted too few rows in a rank's SQLite database.
It had found the database unlocked, and had removed the log to which the rank went on writing.

**Cause.** An image takes a rank's locks from `/proc/PID/fdinfo`. FUSE hands a lock to the client program and keeps no note of it, so the image had none. NFS keeps such notes.

**Fix.** For files on FUSE the tracer keeps the notes itself (`snapshot/fuse_locks.py`). Locking calls stop already. Once a process has taken a POSIX lock there, its closes stop too.

| option | why it lost |
| --- | --- |
| Ask the server with `F_GETLK`, from the tracer and from the rank | It cannot tell which of several ranks hold a shared lock. |
| Refuse to save a rank that has locked a file there | SQLite and HDF5 hold a lock for as long as a file is open, so such jobs would never be saved. |

A rank that has over 64 locked opens of one file, and cannot show that some are closed, is refused by name.

**Cost.** On FUSE, a stop for each `close` of a process that has taken a POSIX lock. Elsewhere, one more `stat` for each locking call.

**Test.** `tests/network/test_locks.py`.
