# `ebbtide run` beside `mpiexec`, in a user's habits

A model that wrote none of the code ran 34 shell lines under both commands, and took six new programs in Fortran, C++ and Python through a
shrink, a growth, a killed worker and a suspension. The host's load was about 200 on 32 cores, so times are rough.

## A temporary file's name, passed to other ranks

Rank 0 made a file in `TMPDIR`, and all three ranks wrote to it. The sum was 0 with MPICH's MPI-IO and 1 with `fopen`, where `mpiexec` gives 6, and
the status was 0. Open MPI deadlocked. Every rank's folder had the same path, so the name meant a different file in each.

| option | why, or why not |
| --- | --- |
| One folder for all | Each rank is a node to its MPI, so each may write `$TMPDIR/scratch`. That trades one silent error for another. |
| A path for each rank in its image, and a stop if another uses it | Never wrong, but mpi4py's own tests would still need a setting. |
| **A folder for each rank in the job's tree** | Chosen. Shared mode makes the name work, and private mode's notes name the need. Fetching and the digest leave the folders out. |

The cost is that scratch files lie on the shared file system. A listener, as of `multiprocessing.Manager`, can be restored only in the rank's home.
Binding it anew in the tree would take the name from the old process, whose move may yet be called off. So `bind` in `TMPDIR` leaves a link into the home.
[A name that each rank works out for itself](bugs/node-local-names-differ.md) still means a file of its own.

## An Open MPI program that calls `system` was never saved

It ran 75 rounds without a checkpoint. `SIGCHLD` wakes the thread that polls for an hour, the main thread takes the signal, and the first goes back to
sleep through `restart_syscall` with no stop. The call's number was then unknown. Stopping at every `poll` and `futex` would slow all programs.
Only four calls restart so, and they keep their arguments. Those usually leave one candidate; otherwise the instruction before the call decides, or the refusal stays.

## Smaller differences

| found | now |
| --- | --- |
| `ulimit -s` and `umask` before the command did not reach the ranks. Fortran job scripts often raise the first. | Both are in the job's spec. |
| A script with no `#!` failed with "Exec format error". | The shell runs it. |
| An argument from `<(...)` failed only on the machines. | It is refused at submission. |

## Rolling restart files outside the directory

Six ranks that each write, rename and remove a file in each of 260 steps took 31 s, against 13 s with no files. The largest part of the tracers' work was
one `fsync` for each new name, of 2.6 to 5.6 ms, under the lock that a worker's ranks share. Next came making four inodes for each name, at up to 1.7 ms each.

A new name destroys nothing, so we tried syncing its record in the background. A power cut in those milliseconds can lose the record; so could one before,
since the record's own name was never synced. The mark of a rename became a hard link. Measured together, in three runs each, a step of one rank fell from 6.1-10.6 ms to 3.0-4.0 ms.
The whole job's times (36 s before and after, while the job with no files rose to 19 s) were lost in the host's noise.
**We took both back:** a lost record leaves a file that a rollback should remove, and a gain that the whole job did not show was not worth a wider window.
One log for each worker would save the other three inodes, but workers settle who came first by these names.
