# The core scheduler

Claims and eligibility are gone, and only replays still take turns. See [control groups](cores-by-control-groups.md).

## The problem

A worker held a core through every barrier and serial phase, and real solvers kept only 59% of the billed cores busy. To sell those
waits to other jobs, a machine must hold more workers than cores. Each job must still get its claim, whatever its neighbours do, and
none of it may need root.

## Method

`python -m benchmarks.shared_cores` runs NumPy solvers in real workers on four cores of a busy 32-core virtual machine. A figure is an
iteration's time over that of the same job with two whole cores: the median of three runs of 7 or 8 s. **The compute is real arithmetic,
for a fixed CPU time.** With fixed amounts of work, the host's other load moved single runs by 25%. So the figures show scheduling,
and hide what jobs do to each other's caches. The rivals are in commit bcaa476.

| mix | jobs |
| --- | --- |
| lend | Three jobs with serial phases or uneven blocks, each widened from 2 workers to 4. Their work is 0.98 of the four cores. |
| whole | A job with 200 reductions an iteration keeps two whole cores. Two others ask for 1.28 times the remaining two. |
| hog | A job that claims two cores, beside 16 workers that claim the other two, and whose blocks go from 10 ms to 1 s. |

## Options

| who gets a core | lend: each job | whole: the reducing job | whole: the others | hog: its neighbour |
| --- | --- | --- | --- | --- |
| The kernel's fair share, never polling | 1.10, 0.93, 1.12 | 1.21 | 1.16, 1.21 | 2.22 |
| A table of cores; a long block loses its core but runs on | 1.20, 1.10, 1.09 | 1.00 | 1.38, 1.40 | 2.50 |
| **A table of cores; a long block is suspended** (chosen) | 1.09, 1.08, 1.09 | **1.01** | 1.32, 1.32 | **0.90** |

**Fair share is as fast on average, and a little faster on the friendly mix.** It loses because it cannot be steered: the job with the
most workers wins, a job with a whole core pays for its neighbours, and no job can be helped to catch up. Kernel priorities were not built,
since a process without root cannot raise its priority again.

**Why `SIGSTOP`.** A block that merely loses its turn goes on computing, and soon all the hog's workers run outside the table, which is fair
share again. A Python signal handler would not interrupt native code or threads. Stopping does, and lets a replay's long sleeps stay within
the machine's cores. It costs a clock that stands still meanwhile, and an agent that tells these stops from others.

**Pinning.** In an earlier series on the first mix:

| a holder is | each job |
| --- | --- |
| pinned to its core for as long as it holds it | 1.09, 1.08, 1.10 |
| **pinned only while it wakes** (chosen) | 1.09, 1.11, 1.10 |
| never pinned | 1.08, 1.11, 1.08 |

They are equal within the noise. A lasting pin is inherited by every thread pool and child process that a step starts, for good, so it
is out. Pinning the wake-up costs two system calls, and is kept because a prototype on eight cores gained 3% from pinning, with hand-offs of
0.7 ms in place of 4.9 ms at the 99th percentile. This benchmark did not confirm that gain.

## What failed

- **The first version let the hog slow its neighbour 7 to 11 times.** The hog's eligible workers stood at the head of the queue, where
  they could not displace their own job's holders and hid the neighbour's workers. A continued block got a fresh 50 ms. And each worker
  could spend 5 s of its share before it was charged. The three were fixed together, and not timed apart.
- **Letting a job suspend its own workers** was the first cure for that queue. Workers hear their priority at slightly different moments, so
  one job of 120 workers stopped itself 4,925 times in a few seconds. Now the best waiter of another job is tried next.
- **A file lock, retried every 0.1 ms,** was chosen because a blocking one cannot time out. With 240 workers on one table and six CPUs, the
  retries starved the lock's owner, and an iteration of 0.5 s took 5.6 s. With a robust mutex, and fewer reviews by waiters, it takes 0.66 s.
- **The time that a worker takes to wake was charged to nobody.** With claims that add up to the whole machine, the job with the latest
  deadline bore all of it, and on one overloaded CPU got 0.53-0.69 of its claim. Charged from the grant, it got 0.87.
- **Ordering jobs by the size of their slack, whatever its sign,** is unstable near zero: a job that slips behind moves back in the
  queue, and slips further. When the first mix starts with no slack, its jobs take 1.53, 1.01 and 0.93; with signed slack, 1.10, 1.11 and
  1.10 (one run each). The benchmark starts its jobs with 30 s of slack.

## What it costs

With whole cores, a reduction among four workers took 14.4 and 14.9 us, against 14.2 and 14.7 before the scheduler. Other runs of
either ranged from 10 to 17.

A replayed stencil of 960 blocks, **with sleep for compute,** on one simulated machine and six CPUs. An iteration sleeps for 0.5 s. One run each:

| workers | cores | mode | overhead, ms | a worker's CPU an iteration, ms |
| --- | --- | --- | --- | --- |
| 120 | 120 | whole | 30 | 4.7 |
| 120 | 120 | shared | 47 | 5.9 |
| 120 | 60 | shared | 61 | 10.8 |
| 240 | 240 | whole | 44 | 3.2 |
| 240 | 120 | shared | 156 | 7.8 |

On so few CPUs the overhead is the CPU time that all workers need between the last reduction and their next sleep, divided by six. In the
third row the scheduler is a quarter of a worker's CPU. So a sleeping replay of wide jobs needs more CPUs with shared cores than with whole ones.

## Why overhead at 120 workers rose in 0.3.0

`python -m benchmarks.resize overhead` on six CPUs, with sleep for compute:

| code | overhead, ms | a worker's CPU an iteration, ms |
| --- | --- | --- |
| 0.2.0 | 20, 21 | 3.0, 3.2 |
| 0.3.0 | 60 | 5.7 |
| 0.3.0, without its search for hidden state | 27 | 4.4 |
| with the scheduler, and a rank for each block in place of that search | 31, 34 | 4.3, 5.0 |

Four fifths of the rise was the search for hidden state, which is gone. The rest has no hot spot: in 7,400 samples of the workers, no
function of Ebbtide's had over 3.5%. The code that runs with cold caches after each sleep has grown, as in [worker-cpu.md](worker-cpu.md).
That part was not won back.
