# Writes outside a job's directory are undone only where the job alone has written

Superseded by [A job changes only what it owns](a-job-changes-only-what-it-owns.md).

The prototype refused to save a rank that wrote outside its directory. That would leave every job with a log in `/home` unmovable. Ignoring such writes
doubles lines after a rollback, and gives a job that reads them a wrong answer. Storing the files would make Ebbtide the owner of a user's data.

So they have a journal of their own, by path, with copies in place of hard links, since they may lie on any file system. A checkpoint has only
each file's mode, size and time. Whatever differs from that after an undo or a move is *stale*, and the job stops before it reads it. That one
comparison covers a lost host, a local disk and an edit during a suspension, with no need to know which file systems are shared.

**Telling the job's changes from the user's.** A lock held across each call could deadlock two tracers, and times alone are a guess. Instead each worker
notes the file's state after each call. A state that no note explains marks the file as foreign. That costs a second stop, and 54-92 µs a write
against 8-13 inside the directory.

**Proof.** A change in the second after a kill, or during a map, used to be taken for the job's, which [erased others' bytes](bugs/rollback-erases-others-bytes.md).
Accepting only the noted state failed a job that did nothing but append, in one kill of four. So before each call the worker also notes what it will leave:

- For a write, the checksum of its share of each page. Every byte that an undo would replace must be an old one, or lie in such a share.
- An append's offset may be shifted by another rank's. It is then sought where other writes end, and all appends must add up to the file's growth.
- For a map, nothing, since a dirty page does not show who has stored into it. A mapped file that has changed is left alone.

A later write may cover part of a share, so the bytes that it replaces are logged too. To log the written bytes instead would double a large output.
If a worker is only paused, its rank's call may yet run, so the file is left alone and may not be written anew.

**A wrong first version** undid each path by itself. If the job had renamed `a` to `b`, and the user then made a new `a`, it would have removed `b` and
been unable to restore `a`. An interval's renames are now undone together or not at all.

**The journal may be lost,** with its machine or to a cleaner, and it reaches back only two checkpoints. So on every cluster a worker names each path in the store before it first
changes it, and stores a user's file before it is removed. The rank waits out an outage. Undoing at a stop was rejected, since `down --now` and a lost machine leave nobody to do it.
A hidden name beside the removed file would show in the job's listings, and fail its `rmdir`.

**Appending to a stale file** used to go on with a warning, and two jobs of the corpus completed with doubled lines. To cut the file back would lose whatever somebody else had added, which is unknown once the
journal is lost. To stop at the first append would strand a day's work over a log, with nothing that a user could mend before resuming. So the rank notes the append, the job runs to its end and stores everything, and it then
fails with status 74 and the file's name. The price is that a log which several jobs share can fail them so, though no line is wrong.

**Caches.** `PYTHONPYCACHEPREFIX` would make Python ignore the bytecode of installed packages, and compile NumPy in every rank. Ranks write no bytecode
instead. `MPLCONFIGDIR` would hide the user's `matplotlibrc`, and `XDG_CACHE_HOME` is enough for its cache.
