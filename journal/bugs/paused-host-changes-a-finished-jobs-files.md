# A paused host overwrote a finished job's file, and its locks reached the new attempt

Status: open

**Found by** an independent tester (a model). A completed job's result went back from step 29 to 14 when a paused host woke. A program could not lock its own HDF5 file.

**Cause.** Only a shared journal could be fenced. A new tree had hard links to the old tree's unchanged files, and locks belong to the inode.

**First fix.** Each attempt marks its start in the store. A worker admits a change elsewhere only within a second of finding no later mark, and a new attempt waits that second.
A new tree has only copies.

Another tester found that a job which was cancelled while it waited for a host had no later attempt, and that a deletion erased the marks. So the controller now writes the mark itself when it ends an attempt that has lost a task,
and a worker also looks whether the job's code is still in the store.

The controller tried that once, and only if it had missed the host by then. So a job that stopped in an outage of the store, or within seconds of the pause, had no mark.
Now a mark also goes with the document of every job that stops without completing or standing still at a save. Every leader tries to store that document until it succeeds.

**Its cost.** A worker lists the marks once a second while it writes outside. Such a stop stores one more empty object, which was not timed.

**What that left.** That mark comes some seconds after the stop or the outage, and a host that wakes sooner may write until it hears from a controller. With a shared folder it may also do so during the outage, which workers there do not wait out.

Nothing stops a call that was admitted before the pause, or a store into a map. With a shared folder the journal shows that, and the job stops by name. With none it does not.

No check by the worker can close that gap, since the pause may fall between the check and the call, or within the kernel. Only the file system could refuse the late write, and POSIX has no way to ask for that.
These were weighed, and not built:

- To give the name a new inode would disarm the paused rank's descriptors. It would also part every other process from the file, and lose their later writes. A late `open`, `rename` or `unlink` would still land.
- To stop the job whenever a lost worker has written the file would stop every job with a progress file at every lost machine, since the new attempt cannot tell a dead host from a paused one.
- To note each call's start and end in the store would cost two stored objects for each write.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): any other change stops it beforehand, so nothing is left to undo. The code that this bug was in is gone.

**Cost.** Such a job needs `--own`, or else `--unsaved`, with which its owner accepts that those paths are never rolled back.

**Test.** `tests/snapshot/test_fence.py`, and for earlier releases' jobs `tests/directory/test_older_jobs.py`.

**Open again.** An independent tester (a model) noted that nothing fences an `--unsaved` path. We reproduced it with a frozen rank that wakes after its replacement has ended, and writes last; not on a whole cluster. Where such a path is on each host's own disk, each also has its own version. A lease that the tracer checks before such a write would narrow the gap, but could not close it. The expected failure is in `tests/known_issues/test_other_answers.py`.

**A later attempt,** with a stopped shell and no cluster, gave the name a new inode before the shell woke. Its late `>` by name still replaced the newer result. `mpiexec` starts no second copy of a rank, so this fault is ours.
