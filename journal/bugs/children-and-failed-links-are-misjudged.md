# What a rank leaves behind is misjudged both ways

Status: open

**Found by** an independent tester (a model), who compared scripts with MPICH's `mpiexec`, where each ended with 0.

| program | here | in 0.6.0 |
| --- | --- | --- |
| `(sleep 14; cp a b) > /dev/null 2>&1 &` | The child is killed and named, but the job completes with no `b`. `mpiexec` waited for it. | The same, unsaid |
| A monitor such as `vmstat 1`, left running with its log open | The files come back, with status 1. | It completed. |
| `ln` of an input, or from `/dev/shm`, and if that fails the program does without | Likewise. From `/dev/shm` the link fails under `mpiexec` too. | It completed. |

**Cause.** [A child that sleeps for 10 s is taken for a monitor](background-child-is-cut-off.md), and only an open file makes its killing an error. [A failed link counts](crossing-calls-fail-in-silence.md) unless the rank makes that name in another way.
In each case a right program and a spoiled one have made the same calls so far.

**Why the rules stay.** Without them jobs completed with results cut short or missing, which is worse than a status of 1 that names its cause. A longer wait would help the first row, and cost every job with a monitor as much.

**Test.** Those of a child, a monitor and a link in `tests/known_issues/test_like_one_host.py`.
