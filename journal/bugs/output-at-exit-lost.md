# Output that `atexit` or `__del__` writes is lost on a cluster

Status: fixed

**Found by** an independent tester (a model). A history that an `atexit` handler saved was missing from the fetch, and so were the last rows
that a recorder flushed in `__del__`. `ebbtide.run` gave both. 0.4.0 loses them too.

**Cause.** A worker stores its files before its process ends. A handler that `setup` has registered does not move either.
A worker also finalizes the objects of a block that has left it, so a `__del__` that opens its file writes rows there which the block writes again later.

**Tried, and undone.** After `result`, a worker called each block's handlers, and the finalizers of the job's own objects. A hook's handlers moved among
its module's globals. Both cases came out right through moves, a resume and a crash. But two independent testers (models) broke jobs that had been right:

- `atexit.register(MPI.Finalize)` ran once for each block, which ended the worker and failed the job.
- A `__del__` that joins its daemon thread hung the job. Python never calls it, since the thread holds the object.
- After a move, the rebuild's handlers ran on objects as they were built, and wrote over the real output. One that `setup` had unregistered removed it.

That is worse than the bug. A fix must move the build's handlers as variables too, and must not let a handler cost the result.

**Test.** `tests/known_issues/test_output_at_exit.py`.

**Since 0.5.0** every block is a process, and [its files are compared with those of `mpiexec`](../files-like-mpiexec.md). That ended what was left, and the tests are in `tests/data`.
