# Output that `atexit` or `__del__` wrote was lost on a cluster

Status: partly fixed

**Found by** an independent tester (a model). A history that an `atexit` handler saved was missing from the fetch, and so were the last rows
that a recorder flushed in `__del__`. `ebbtide.run` and MPI gave both.

**Cause.** A worker stores its files before its process ends. A handler that `setup` had registered did not move either.

**Fix.** Once a worker's blocks have run `result`, it calls each one's handlers, and then the finalizers of the objects of the job's own classes
that its variables hold. A handler that a hook registers is kept among its module's globals, and so moves. As in Python, a handler's error is only printed.

Calling them straight after each block's own `result` would let them communicate, but one could then close what `once` shares with a block that has yet to run.

**Test.** `tests/data/test_output_at_exit.py`.

**Left.** A worker also finalizes the objects of a block that has left it. Their files are closed by then, but a `__del__` that opens its file
writes the pending rows there, and the block writes them again later. This was found while testing the fix, and no fix was tried: finalizers that free
compiled code's memory must still run. `tests/known_issues/test_files_between_blocks.py` shows it.
