# A child that was still writing was killed at its rank's end, and the job completed

Status: fixed

**Found by** an independent tester (a model). A rank piped its result to `xz` and ended. `mpiexec` left a whole file. We left 0 of its 814,836 bytes, with status 0, for a program and for a Python job.

**Cause.** A rank's end waited only for children that held a program's output, and then killed the rest. An error of the tracer's in such a child, such as a full disk or a forbidden change, was dropped too.

**Fix.** `launcher/lingering.py` waits for all that is left behind. Some processes never end, so there had to be a rule for those:

| rule | verdict |
| --- | --- |
| Wait only for those that have a file open to write | It misses `(sleep 1; cp a b) &`, and the gap in `(gzip a; gzip b) &`. A pool's idle workers inherit a log, and would be awaited for ever. |
| Wait for all, with no limit | A monitor loop would hang a job that ends under `mpiexec`. |
| **End at once if none can do anything more, and otherwise give them time** | Chosen. |

None can do more if each thread waits on a pipe, a Unix socket, a child or a futex, with no timeout, and none has woken between two looks. Or if only a `sleep` is left. Killing those leaves just what `mpiexec` does.
The others get 10 s from when they were last at work, and 5 minutes in all. One that is then killed is named on the rank's error stream. If it was at work, or had a lasting file open to write, the status is 1, and a Python job fails.

**Cost.** Nothing for a rank that leaves no process. A job with a monitor that it never ends takes 10 s longer, and fails if the monitor has its log open. Its files are stored all the same.

**Test.** The tests of children in `tests/launcher/test_loose_ends.py`.
