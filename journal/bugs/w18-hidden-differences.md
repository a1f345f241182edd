# Compiled MPI calls, shared shipped files, upgrades and `ebbtide.run`

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** the project's own documents, which admitted each.

| what went wrong | now |
| --- | --- |
| An MPI call in the job's compiled code covered one rank. | A call on `MPI_COMM_WORLD` stops the job by name. Its rank and size are the block's. |
| A shipped file over 1 MiB was linked, so a change reached other workers. | Up to 16 MiB in all are copied. Beyond that Python copies a file before it writes, and any other change stops the job by name. |
| A library upgraded under a running agent went unnoticed. | The agent's fingerprint follows it, and a worker that would import it ends. |
| Under `ebbtide.run` the blocks shared the temporary folder. | Each has its own. |
| An installed package that uses MPI sees one rank. | One that asks for the size, or uses it from compiled code, stops the job by name, if the job's code hands `COMM_WORLD` on. The rest is open, with a line in the log: the same code serves a job that wants one rank in each block, and 0.4.0 promised that. |
| `ebbtide.run` has the caller's hash seed. | Open. Writing zeros over `_Py_HashSecret` gave new strings the cluster's order, but old strings keep their hashes, so look-ups in every dict then failed. A job object cannot in general be sent to another interpreter, and to stop at a walk would refuse jobs for which the order does not matter. |

**Cost.** Up to 16 MiB more disk for each worker, and a few `stat` calls for each heartbeat.

**Tests.** `tests/ranks/test_process_settings.py`, `tests/arithmetic/test_unlike_hosts.py`, and
`tests/known_issues/test_compiled_code_and_processes.py` for what is open. Only MPICH was tried.

Installing Numba was also said to strand a suspended job that never imports it. That had been mended already:
`test_installing_a_library_strands_only_the_jobs_that_have_tried_to_import_it`.

**A package that finds the world for itself.** Telling it the true size would refuse jobs that are right: a package that divides its work by rank does all of it when alone, and
a sweep may want one rank in each block. `job/ranks/mpi_packages.py` stops only one narrow case. The job imports mpi4py, so it is a port; the function that asks for
the size would reduce or gather; and the package only ever compares its rank with a constant. The tests are in `tests/job/test_mpi_guard.py`. One of them had pinned such a sum, 4 where `mpiexec` gives 16,
and its job now does without the import. A job with no mpi4py of its own stays open, since the same text can mean either answer. `ebbtide.run` misses a size that was asked for at import.
A new tester (a model) had two right jobs refused. So a job that names `COMM_SELF` is never stopped, nor is a function whose reduction hangs on any other condition, such as a flag.
The next tester (a model) had two more refused: a function read the world's size for a label, and reduced over the block or its own default of `COMM_SELF`.
A function with no branch skips nothing, so it now runs, and a call on the world is refused when it is made. One with any branch was still refused.
To go by the communicator alone would let `comm.allreduce(x) if MPI.COMM_WORLD.size > 1 else x` give a wrong sum for a block. So the value of the very expression that asks is now followed
through the function's variables. The job stops only if that value decides a branch which holds the reduction or a way out, or if it picks the communicator. A condition that touches none of those, such as
a check of an argument or a default of `None`, no longer excuses a function: two such packages had given 3 for 12. A first version took the `Load` node, which a whole tree shares, for a part of the reduction.
An independent tester (a model) showed that a function with no branch can be wrong too: `comm.allreduce(x) / MPI.COMM_WORLD.size` was four times too large for a block. A division by the size now stops the job.
Another showed that following the value had turned two stops into wrong sums: the size was kept as `self.size` and tested as `env.size`, or the reduction was called by another name. Both are now followed, and a limit above the number of blocks is ignored.
That at first took an argument's `x.size` in a divisor for the world's.

The log also said "ebbtide uses MPI" after a package read `comm.size`. mpi4py's property calls `Get_size`, and the guard took its own frame for a second package.

**The hash seed, once more.** Making a set yield the cluster's order under another seed cannot be exact. That order depends on the order of insertion, which a set does
not keep: of 1,000 sets of eight strings, 359 were walked differently when filled in another order. The import and the constructor have also walked their sets
before `run` is called. Only starting the user's program again would do, and that would repeat all its other effects.
Three more ways were weighed, and not written. A subclass of `set` that mirrors each change in a table with the cluster's hashes would miss displays, dict views and libraries' sets, and Numba could not compile it.
Starting the interpreter again at `import ebbtide` would not serve a notebook or a test. Comparing two fresh processes with different seeds would repeat the job's writes.
A fourth was written and dropped: `run` sent the job, with its module by value, through `cloudpickle` to a child with the cluster's seed. That passed the test of the order. But 32 of 41 other tests of
`run` then failed, 11 of them with a wrong answer and no error, since locks, weak references, libraries' state and the record of the constructor do not reach another process.
