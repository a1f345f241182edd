# Measurements from 0.2.0 to 0.4.0

These tables stood in ten pages of the manual until 0.4.0, when [one page](../docs/performance.md) took their headlines. They are
kept as they were written, with their commits, ranges, misses and "before" columns. "Today" means commit cafb5b1, at which every
command named here exists.

## A fleet of real solvers

    python -m benchmarks.fleet run --cluster DIRECTORY --policy adaptive --json adaptive.json

Twelve NumPy jobs of fixed size 8 run on a cluster whose [hosts](../docs/simulating.md#the-simulated-cloud) are real 8-core
machines, with boots of 30 to 90 s and a quota of 16. Ten last about 30 minutes, and two of 15 minutes arrive later. They include
two memory-bound stencils, a Krylov solver, a perfectly parallel sweep, two moving hot spots, and six jobs with serial solves.
Each solver is one piece of code for Ebbtide and MPICH. Every answer is compared with MPI's, and every time with the median of
three `mpiexec` runs, each alone on a machine. `--minutes N` runs the first N minutes, and `-h` says how to measure new references.

These figures are of real compute, on rented AMD EPYC VMs with round trips of 3 ms. The stores ran on three more VMs, which are
not billed, with `tuning.save_every_s` at 60. Each row is one run. **The references and each row had different VMs** of one model, and `adaptive`'s
workers timed 5% less computing than `fixed`'s, so up to half of the saving may be the machines.
At a9427516, `python -m benchmarks.fleet report benchmarks/fleet/adaptive.json` prints each job's figures, and so does `fixed.json`.

| policy | machine-minutes | booting, or with no worker | billed cores busy | all jobs' time over MPI's | jobs over 1.10 |
| --- | --- | --- | --- | --- | --- |
| `fixed` | 359 | 18 | 59% | 1.056 | 5 of 12, the worst at 1.31 |
| `adaptive` | 320, or **0.89** (target: 0.80) | 25 | 67% | 1.028 | **2 of 12,** at 1.28 and 1.42 |

Every answer was right. The nine jobs that shared cores took 0.88 to 1.08 of MPI's time, on about 0.81 of the machine time that they
had under `fixed`. The two stencils and the Krylov solver wait too often to share, so they kept whole cores and saved nothing. Two of those were the late ones, and
all three exceeded 1.10 times their own baselines under both policies: they [pay 7 to 12%](real-fleet.md#overhead-at-fixed-size) for being cut into eight blocks a worker.

**One job's stretch says little here,** because the VMs differ: a job's slowest MPI run took 1.07 to 2.00 times as long as its fastest.
Two of `adaptive`'s twelve hosts were about 1.5 times slower than the rest, and it paid for booting them several times.

## Real solvers beside `mpiexec`

    python -m benchmarks.solvers                          # 8 workers; needs the dev extras and a core for each worker
    python -m benchmarks.solvers --workers 30
    python -m benchmarks.solvers --workers 32 --hosts 4   # network namespaces; needs unshare, ip and tc

Seven NumPy solvers are each written once, and run under Ebbtide and under MPICH with shared memory and the same `malloc`
settings. Whole runs are timed from outside, at fixed size, with checkpoints on and every answer compared. MPI always has one
rank a core. The targets are 1.05 times MPI's time, 1.00 for the stencils with eight blocks, and a
[baseline estimate](../docs/scaling.md#the-deadline) within 3% of MPI's time. **Most rows miss at least one.**

**8 workers,** on rented 8-core AMD EPYC VMs with no spare core. Each solver ran once on each of five VMs, with `--seconds 135`,
which gave MPI runs of 68 to 156 s. Figures are medians and ranges. The hosts' speed wanders by 20% and more between runs.

| solver | over MPI, 1 block a worker | 8 blocks | baseline's error, 1 block | 8 blocks |
| --- | --- | --- | --- | --- |
| `transpose`: bulk all-to-all | **1.08** (1.03 to 1.31) | **1.30** (1.16 to 1.51) | -1% (-7 to +18) | **+14%** |
| `spectral`: FFTs of 192³ | 1.03 (1.01 to 1.30) | 0.95 (0.84 to 1.21) | **-10%** (-36 to +16) | **-21%** |
| `krylov`: 1,025 reductions an iteration | **1.23** (1.16 to 1.29) | **2.10** (1.97 to 2.34) | **-4%** (-9 to -2) | **+43%** |
| `stencil`: 3-D, 64 MiB a worker | **1.09** (0.94 to 1.30) | **1.03** (0.90 to 1.13) | +3% (-11 to +22) | **-9%** |
| `boltzmann`: 92 MB a worker | **1.11** (0.97 to 1.33) | 0.55 (0.47 to 0.71) | **+5%** (-8 to +26) | **-50%** |
| `particles`, which change owner | **1.07** (0.92 to 1.11) | 0.97 (0.79 to 1.04) | **-5%** (-18 to -1) | **-22%** |
| `sweep` | 1.05 (1.01 to 1.11) | **1.25** (1.13 to 1.66) | +1% (-3 to +7) | **+20%** |

Starting takes 0.8 to 1.2 s, against MPI's 0.3 to 0.4 s. Finishing takes 0.04 to 0.6 s, against 0.07 to 0.4 s.

**30 workers on one 32-core VM, and 32 on four hosts** that are network namespaces of it, with 10 Gbit/s links and checkpoints
in a shared folder. These are single runs with `--seconds 20`, so the extra second of starting and finishing is about 4% of
each. Each cell has the time over MPI's, and the baseline's error.

| solver | 30 workers, 1 block | 8 blocks | 32 across hosts, 1 block | 8 blocks |
| --- | --- | --- | --- | --- |
| `transpose` | 1.05, -2% | 1.14, +2% | 1.16, -37% | 1.19, -30% |
| `spectral` | 1.11, -2% | 0.80, -40% | 1.13, -27% | 0.99, -44% |
| `krylov` | 1.06, -9% | 1.16, -14% | 1.15, -14% | 1.19, -23% |
| `stencil` | 1.12, +2% | 1.08, -6% | 1.07, -5% | 1.11, -8% |
| `boltzmann` | 1.05, -3% | 0.58, -51% | 1.08, -5% | 0.63, -50% |
| `particles` | 1.01, -8% | 0.78, -39% | 1.03, -11% | 0.78, -41% |
| `sweep` | 0.92, -12% | 1.21, +16% | 1.06, -3% | 1.33, +26% |

With eight blocks the solver's own code changes speed: small arrays suit the cache, but each NumPy call does less work. The
baseline follows that code, so for `krylov`, `sweep` and `transpose` it is too high, and **such a job can exceed 1.10 times
its MPI program without being called late.** Give a solver that makes many calls on small arrays fewer blocks.

The [journal](data-plane.md#the-roofline) has the least copies and round trips that each kind of call needs.

## A stencil that sleeps

The sections from here to "Checkpoints and memory" are what a resize, an iteration, a reduction and a checkpoint cost, beside hand-written MPI on one stencil.
**Its tables are of release 0.2.0, and today's code is slower on this job.** These are milliseconds, from three runs of
`python -m benchmarks.resize small large --iterations 50 --quiet 3` with each, in turn on one quiet VM:

| median of each run | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| an iteration's overhead, 120 workers | 8.9, 7.4, 7.7 | 20, 17, 20 |
| longest pause, 120 -> 96 | 1.7, 1.7, 2.9 | 3.2, 4.1, 7.0 |
| longest pause, 8 -> 16 with 1 GiB | 1.9, 5.8, 5.8 | 8.5, 13, 9.0 |
| longest pause, 16 -> 8 with 1 GiB | 1.9, 3.2, 4.7 | 31, 30, 32 |

    python -m benchmarks.resize                      # every row; needs the dev extras and about 25 GiB of memory
    python -m benchmarks.resize small large          # some rows; --restart and --torchrun add those peers
    python -m benchmarks.resize large --cluster DIR  # on a cluster that is up, across its hosts

**Compute is filled with sleep**, except in the rows marked busy cores. A block does one real sweep and sleeps out the
rest of its cost, as the peers do. Sleep hides what a move takes from a busy core or its cache. Checkpoints are on,
and answers are checked bit for bit against a run without Ebbtide.

Unless stated, the hardware is one 32-core AMD EPYC VM that runs nothing else, on loopback, with simulated machines of
16 slots and MPICH from PyPI. Its host has other tenants, and backs a page on first use, slowly. "Baseline" is commit
4cfd727, from earlier runs on the same kind of VM.

## Resizes

There are two measures. Overhead is an iteration's wall time, less the serial time and the busiest worker's costs.

- **Longest** is the peers' measure: the worst iteration around the moves, less the median one.
- **Total** includes background work. It is the signed sum of the extra overhead, from the request to one iteration
  after the last move. It includes the larger size's ordinary overhead, and so can be negative for a shrink.

Neither counts the iterations spent at sizes in between. An iteration of the stencil takes 0.5 s at the smaller size.

    python -m benchmarks.resize small --quiet 3 --iterations 500   # three runs, and three of 190 iterations
    python -m benchmarks.resize large --quiet 3 --iterations 90    # three runs

Milliseconds at commit da85411, pooled over the runs. Each request comes at a random moment of an iteration, and resizes
that met a checkpoint's copy are counted. MPI, with its new ranks already started, ran in turn with Ebbtide.

| resize | n | longest: median / p99 / worst | total: the same | MPI, longest: median / worst (n) | baseline, longest: median / worst | target | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 96 -> 120, 8 MiB | 109 | 3.9 / 11 / 12 | 7.5 / 33 / 36 | 28 / 58 (12) | 6.5 / 18 | median half of MPI's; p99 under 50 | met |
| 120 -> 96, 8 MiB | 105 | 2.6 / 15 / 16 | 4.2 / 22 / 24 | 15 / 25 (12) | 2.5 / 3.0 | the same | met |
| 8 -> 16, 1 GiB | 12 | 5.4 / - / 11 | 14 / - / 43 | 64 / 82 (9) | 44 / 174 | median half of MPI's | met |
| 16 -> 8, 1 GiB | 9 | 5.9 / - / 32 | 8.8 / - / 47 | 63 / 71 (9) | 9.1 / 214 | the same | met |

One more run of `large`, at eb9868c, had six resizes each way, with totals of 10 / 28 and 7 / 20 as median / worst.

### The jobs of `heavy.json`, resized on request

    python -m benchmarks.resize heavy-0 heavy-1 --quiet 3 --iterations 70   # three runs

Milliseconds at commit eb9868c, as median / worst. The target is a total under a tenth of an iteration at p99, and with
so few resizes the worst stands in for it.

| resize | n | longest | total | total, where no copy fell | baseline, longest | target | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `heavy-0`, 16 -> 24, 4 GiB | 9 | 7.0 / 67 | 33 / 116 | 21 / 70 | 117 / 518 | 54 | **missed** in three |
| `heavy-0`, 24 -> 16 | 6 | 5.4 / 8.6 | 37 / 52 | the same | 25 / 27 | 54 | met, but none met a copy |
| `heavy-1`, 32 -> 48, 8 GiB | 6 | 12 / 30 | 48 / 74 | the same | | 65 | **missed** in one |
| `heavy-1`, 48 -> 32 | 6 | 60 / 183 | 131 / 225 | 101 / 124 | | 65 | **missed** in all |

So many requests keep a large checkpoint waiting until it can wait no more, and its copy then falls inside a resize.
`heavy-1` has more workers than the VM has cores.

### Peers that restart

By the longest iteration, in seconds, from one earlier run each:

| peer | 96 -> 120 | 120 -> 96 | 8 -> 16, 1 GiB | 16 -> 8, 1 GiB |
| --- | --- | --- | --- | --- |
| MPI, restarted from a file in memory | 2.8 | 2.3 | 0.83 | 0.83 |
| torchrun, tuned | 27 | 24 | 3.9 | 7.5 |

### `heavy.json`, replayed whole

    ebbtide replay workloads/heavy.json --report heavy.json
    python benchmarks/yardstick.py workloads/heavy.json heavy.json

At real speed, on some cores of a shared host, with checkpoints in a folder in memory. Every answer was right, and the
yardstick found nothing broken. A [replay's pause](../docs/simulating.md#simulating) adds up only the iterations
that were slower than usual, so it counts noise too. The target is about 60 ms at p99.

| commit | the host | every change of size, ms | every rebalance, ms | worst stretch | machine-minutes (108 dedicated) | |
| --- | --- | --- | --- | --- | --- | --- |
| eb9868c | 14 cores | 45, 45 | 13 | 1.042 | 109 | met |
| da85411 | 6 cores, overloaded by another program for the last half | 125, 173 | 0, 51 | 1.037 | 109 | **missed** |

Each job shrank once and never grew, so these runs say nothing about growth, and are far too few for a p99.

### Across machines

    python -m benchmarks.slow_network large large-saves   # needs unshare, ip and tc; --cluster DIR uses real hosts

The target is a total under a tenth of an iteration: 26 ms, or 57 ms for `heavy-0`. **Resizes across machines miss it.**
Figures are milliseconds, as median / worst.

**On separate VMs**, each capped at 1 Gbit/s, with 1 GiB of state. With Garage, on three more VMs, the medians were worse
than with an in-memory store.

| store | commit | resize | n | longest | total |
| --- | --- | --- | --- | --- | --- |
| Garage | eb9868c | 8 -> 16 | 4 | 142 / 272 | 276 / 437 |
| | | 16 -> 8 | 4 | 187 / 217 | 292 / 632 |
| in memory, on two other 8-core VMs | 86e397c | 8 -> 16 | 6 | | 19 / 204 |
| | | 16 -> 8 | | | 88 to 419 |

The Garage rows are one run, in which a resize took 21 s from request to end, and a quiet iteration had 9-11 ms of
overhead. A usual wave costs nothing, but about one in 25 stalls for 60 to 280 ms, and
[the cause is not known](slow-links.md#with-garage-again). The in-memory rows pool two runs.

**On one host**, each machine is a network namespace of 8 slots behind a link of 1 Gbit/s each way, with a 50 ms queue,
CUBIC, TLS and no added delay. Checkpoints cross the same links to an in-memory stand-in for S3. These are earlier runs.
"Quiet" pools three of commit 6796569, with three rows at once on separate cores, and "before" is 4b9d58f in the same way.
"Busy" is one run of 1ab4564 on six cores of a busy host.

| resize | host | n | longest | total | before, total | from request to end |
| --- | --- | --- | --- | --- | --- | --- |
| 8 -> 16, 1 GiB | quiet | 6 | 10 / 12 | 24 / 54 | 1,100 / 4,225 | 10 s |
| | busy | 12 | 9 / 92 | 71 / 213 | | 10 s |
| 16 -> 8, 1 GiB | quiet | 6 | 26 / 60 | 63 / 129 | negative: its usual iterations were beside uploads | 9 s |
| | busy | 11 | 9 / 122 | -23 / 152 | | 9 s |
| `heavy-0`, 16 -> 24 | quiet | 3 | 365 / 410 | 1,118 / 1,753 | 39,132 / 39,177 | 87 s |
| | busy | 1 | 19 | -224 | | 85 s |
| `heavy-0`, 24 -> 16 | busy | 1 | 231 | 1,885 | | 82 s |

- A growth of 1 GiB spans about 22 iterations, and its total includes what two machines cost in each: 2-7 ms more than one.
- Each of the three busy shrinks over the target held a checkpoint's copy. At 6796569 a checkpoint waited only 10 s for
  `heavy-0`'s growth; it now waits for the end.
- `heavy-0`'s shrink met an upload, which stops giving way after 30 s so that leavers can go.
- Grown to 24 workers, `heavy-0`'s iterations take 0.57-0.62 s, against 0.63-0.64 s at 16. Before, they took 0.76-0.78 s.

| checkpoints of 16 workers | host | time lost | before | from copy to saved | between copies | under 1% |
| --- | --- | --- | --- | --- | --- | --- |
| 1 GiB | quiet | 0.18, 0.41, 0.44% | 1.8-1.9% | 7 s (worst 19); before, 5 s | 23 s; before, 14-18 s | met |
| `heavy-0`, 4 GiB | busy | 0.53% | | 29 s | 88 s | met |
| 1 GiB, 50 reductions an iteration | busy | 3.6% | 17% | 7 s | 21 s | **missed**, with 16 polling workers on six cores |

A crash loses up to the sum of the two times, and more around a resize. Moves, constant data, restores and checkpoints
in a shared folder are not paced, and can fill a link for the machine's other jobs. A move hides only behind compute that
does not need the block, so a solver with many reductions an iteration should expect to wait for the whole transfer.

## Iterations

    python -m benchmarks.resize overhead reductions krylov --iterations 60 --peer-runs 1

Overhead in milliseconds at commit da85411: one median for each of three runs of 13 iterations of 0.5 s. MPI runs over TCP.

| job | Ebbtide | MPI, same runs | MPI's best, from earlier runs | baseline | target | against MPI's best |
| --- | --- | --- | --- | --- | --- | --- |
| 120 workers, 8 blocks each | 7.7, 7.5, 8.2 | 7.7, 5.8, 5.9 | 5.5 | 9.4 | 1.5x MPI's, and under 2% | met: 1.36-1.49x, and 1.5-1.6% |
| 32 workers, 50 reductions | 66, 65, 62 | 87, 234, 111 | 19 | 100 | 1.10x MPI's time | met: 1.08-1.09x |
| the same, with 25 exchanges | 91, 113, 95 | 137, 103, 132 | 25 | 142 | the same | **missed**: 1.13-1.17x |

The worst single iterations were 11, 80 and 167 ms. MPI's 32 ranks spin on 32 cores, where anything else stalls them all,
so its best run is the fair comparison. Against MPI in the same runs, the last two rows took 0.77-1.01 times its time.

### Wide jobs

    python -m benchmarks.wide_jobs

A replayed stencil with 8 blocks a worker and iterations of 1 s, which are sleep, on real workers and simulated machines of 16
cores. These are milliseconds, from one run of 29 counted iterations on 11 real cores of a busy host. So few cores set the
overhead, which follows the workers' total CPU time. No other job competes for the shared cores.

| workers | cores | machines | overhead: median | with a checkpoint | a worker's CPU |
| --- | --- | --- | --- | --- | --- |
| 120 | whole | 8 | 31 | 228 | 8.7 |
| 120 | shared | 30 | 40 | 245 | 11.3 |
| 240 | whole | 15 | 59 | 454 | 9.4 |
| 240 | shared | 60 | 70 | 512 | 10.9 |

The column for a checkpoint is the worst iteration. It costs each worker about 20 ms of CPU more.

## What a block's variables cost

    python -m benchmarks.solvers.footprint

The seven solvers compute for real, with 8 blocks a worker and their scratch declared, on a 32-core AMD EPYC virtual machine. Sizes are
of 8 workers. Whole runs vary too much to show 2%, so times are of one worker: two processes take short steps in turn on one core. They are
the median and range of 8 such pairs. **The target of 1.02 is missed by three.**

| solver | processor time over 0.3.0's | a worker's memory, MiB: 0.3.0 | now | checkpoint, MB: 0.3.0 | now |
| --- | --- | --- | --- | --- | --- |
| transpose | 0.997 (0.980 to 1.004) | 149 | 151 | 271.4 | 271.6 |
| spectral | 1.015 (1.002 to 1.027) | 51 | 50 | 56.6 | 56.8 |
| Krylov | **1.040** (1.028 to 1.152) | 25 | 27 | 9.5 | 9.7 |
| stencil | **1.021** (1.001 to 1.025) | 225 | 224 | 564.7 | 564.9 |
| Boltzmann | 1.019 (1.010 to 1.048) | 237-325 | 239-328 | 740.7 | 741.0 |
| particles | **1.028** (1.019 to 1.033) | 86 | 89 | 134.2 | 134.4 |
| sweep | 1.012 (1.006 to 1.025) | 14 | 16 | 2.1 | 2.3 |

## Checkpoints and memory

    python -m benchmarks.resize checkpoints idle
    python -m benchmarks.checkpoints           # busy cores

The job has 8 workers of 256 MiB, runs for 100 s and saves to a directory three or four times. With busy cores its
iterations are filled with a fixed amount of arithmetic, and the whole cluster is kept to the stated cores. Those rows,
and the fourth run with sleep, are of commit eb9868c. The rest are three runs of da85411.

| measure | figure | target | |
| --- | --- | --- | --- |
| Time lost with sleep, counting all above the median iteration | 0.07, 0.04, 0.04, 0.08% | under 1% | met |
| Time lost with busy cores, 8 for 8 workers | 0.86, 0.77, 0.72% | under 1% | met |
| The same, 16 cores for 8 workers | 0.23% (one run) | under 1% | met |
| Peak memory, above an empty worker's | 2.08-2.09 times the state | under 2.2 | met |
| An idle worker's own memory, in 0.3.0 | 8.6 MiB; 26 if the job imports SciPy | under 10 MiB | met |
| From the order to a worker that listens | 7-9 ms (worst 15); 29-54 ms for a job's first on a machine | under 100 ms | met |

Checkpoints over a network are [above](#across-machines).

The options that lost are in the journal: [moves](moving-large-state.md), [slow links](slow-links.md),
[small resizes](small-resizes.md), [checkpoints](checkpoint-copies.md),
[collectives](collectives.md) and [a worker's CPU](worker-cpu.md).

## The fleet workload

Two runs of 0.2.0 at real speed, with whole cores and a save every 40 s, on virtual machines. In both, one more host ran the controllers and the cloud, and three ran etcd
and Garage. All traffic between hosts used TLS, through tunnels that add about 2 ms and take CPU.

| what | 38 hosts of 8 cores, 26 machines to a host | 984 hosts of one core, a machine to a host |
| --- | --- | --- |
| commit | `339556b` | `4835962`, which is older |
| answers | 400 of 400 right | 400 of 400 right |
| audit | clean, on 8.4 million lines | clean, on 8.7 million lines |
| faults | all fired | all fired |
| of the six aimed at a handoff, those inside one | six by the replay's count, and four by the audit's | six by the replay's count |
| bill, in machine-minutes, for 972 machines | 9,433: 0.670 of dedicated, 1.257 of the oracle's | 9,772: 0.695 and 1.302 |
| stretch: median, p99, worst, with no allowance for faults | 1.007, 1.086, 1.089 | 1.021, 1.107, 1.132 |
| late jobs | none; the yardstick finds nothing broken | **7**, at 1.101 to 1.119, so the yardstick fails |
| pause of a change of size: median, p99, worst | 5 ms, 55 ms, 90 ms, of 785 | 71 ms, 691 ms, 1.8 s, of 733 |
| rollbacks | 12, none needless | 16, none needless |
| from the last iteration before a fault to the first after: shortest, median, worst | 0.8 s, 5.8 s, 8.7 s | 1.4 s, 6.1 s, 12.3 s |
| until a standby led | about 6 s | 7.1 s |
| longest leak; machines left | 8.1 s; none | 8.2 s; none |
| the leading controller, in its busiest minute | 0.32 of a core, 188 MiB | 0.42 of a core, 193 MiB |

On the 38 hosts, the worst of all 2,705 moves, rebalances included, paused a job for 0.28 s. The hosts' processors vary by up
to twofold between runs, so the columns do not compare the commits alone.

**Today's code has not run this workload live.** On the 984 hosts, with 16 workers to a core, the late jobs spent 6 to 9% of their time on
overhead. Those seven jobs were run again by themselves, on 36 hosts of one core with up to 2 ms of jitter and no faults. At
`74198b8` the overhead was the same and none was late: the worst stretch was 1.043, and the bill 1.04 of dedicated. They had
room to grow that a full fleet lacks, and on [simulated crowded hosts](#rough-hosts) a few jobs still end late.

## Simulated bills

The bill with real compute is under [a fleet of real solvers](#a-fleet-of-real-solvers). These tables are
**simulated**, with the real policy and allocator, and scored by `benchmarks/yardstick.py`. `python benchmarks/policies.py`
prints them in about ten CPU-hours; name a part for less. Bills are machine-minutes. The oracle knows the future, moves for free,
packs perfectly and pays no boot, but gives each worker a whole core. A reversal is a resize that turns round within 3 minutes.

| workload | bill | over oracle | over dedicated | worst stretch | resizes a job-hour | reversals | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| swings | 98,393 | 0.871 | 0.482 | 1.052 | 0.5 | 0.00 | nothing |
| stampede | 21,120 | 0.939 | 0.521 | 1.027 | 1.2 | 0.00 | nothing |
| drought | 21,579 | 0.923 | 0.539 | 1.027 | 1.3 | 0.00 | nothing |
| thrash | 8,586 | 0.807 | 0.717 | 1.050 | 0.5 | 0.00 | nothing |
| desk | 261 | 1.040 | 0.719 | 1.006 | 4.7 | 0.00 | nothing |
| fleet | 8,613 | 1.148 | 0.612 | 1.020 | 5.4 | 0.00 | nothing |

When the largest job of `drought` is made hopelessly late, at 1.52, the others' median stretch goes from 1.017 to 1.016, and their worst stays at 1.027.

### Where the saving comes from

In percent of the dedicated bill, where each job has machines of its own at its fixed size. Sharing is what `fixed` saves,
rebalancing what `balanced` adds, resizing what `adaptive` adds with `lend` off, and lending the rest. `fixed` moves nothing, so
rebalancing includes moving workers to empty a machine.

| workload | sharing machines | rebalancing | resizing | lending | in all |
| --- | --- | --- | --- | --- | --- |
| swings | 11.6 | 24.2 | 5.3 | 10.7 | 51.8 |
| stampede | 17.8 | 16.2 | 3.7 | 10.3 | 47.9 |
| drought | 17.4 | 13.3 | 3.4 | 12.0 | 46.1 |
| thrash | 2.4 | 0.1 | 2.8 | 23.1 | 28.3 |
| desk | 6.9 | 6.9 | -0.3 | 14.6 | 28.1 |
| fleet | 14.3 | 14.3 | 1.2 | 9.0 | 38.8 |

Rebalancing saves so much because many of these jobs have a hot spot, which a fixed-size run leaves on a few workers. A job
that you have already balanced will not see that part.

### The rivals on `swings`

Each runs at its defaults, and tuned. A grid search ran the first 64 jobs, each alone, with 32 settings of `static`, 24 of `live-thresholds`
and 20 of `hpa`. Of the two cheapest with no late job there, the one with fewer late jobs here is shown.

| policy | bill | over oracle | over dedicated | worst stretch | resizes a job-hour | reversals | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fixed` | 180,440 | 1.597 | 0.884 | 1.025 | 0.0 | 0.00 | nothing |
| `balanced` | 130,951 | 1.159 | 0.641 | 1.025 | 0.0 | 0.00 | nothing |
| `adaptive` lend=0 | 120,214 | 1.064 | 0.589 | 1.092 | 1.0 | 0.01 | nothing |
| `static` | 131,820 | 1.167 | 0.646 | 1.321 | 7.2 | 0.01 | 33 late |
| `live-thresholds` | 129,386 | 1.145 | 0.634 | 2.104 | 4.2 | 0.02 | 27 late |
| `hpa` | 119,872 | 1.061 | 0.587 | 2.264 | 5.6 | 0.00 | 230 late |
| `static` upper=0.95 lower=0.2 step=8 | 130,661 | 1.156 | 0.640 | 1.025 | 0.1 | 0.00 | nothing |
| `live-thresholds` upper=0.8 lower=0.3 gain=0.3 step=8 | 131,373 | 1.163 | 0.643 | 1.404 | 1.7 | 0.01 | 11 late |
| `hpa` target=0.5 tolerance=0.3 | 144,527 | 1.279 | 0.708 | 1.103 | 2.7 | 0.00 | 1 late |

The only tuned rival with no late job is safe because it hardly resizes. Utilisation says how efficient a job is, not whether it is on time.

### Unkind workloads

`ebbtide.lab.workload.generate.generate(family, seed, jobs)` makes them, and the benchmark draws a new seed each time. These are
100 jobs each (`unkind --seed 418806`). Nothing was broken in any.

| family | its jobs | bill | over oracle | over dedicated | worst stretch | resizes a job-hour | reversals |
| --- | --- | --- | --- | --- | --- | --- | --- |
| mixed | have slow waves, steps and slopes | 10,557 | 0.921 | 0.566 | 1.030 | 0.7 | 0.00 |
| cliffs | end soon after a cliff that follows a long lull | 6,790 | 0.879 | 0.555 | 1.029 | 1.4 | 0.00 |
| spikes | have peaks shorter than a boot | 7,736 | 0.894 | 0.518 | 1.048 | 1.3 | 0.00 |
| saw | have saw teeth | 6,810 | 0.960 | 0.568 | 1.026 | 1.4 | 0.00 |
| short | take three minutes, so boots weigh much | 843 | 1.299 | 0.594 | 1.029 | 17.3 | 0.19 |
| capped | cannot grow past their fixed size | 7,736 | 0.972 | 0.603 | 1.056 | 0.0 | 0.00 |
| overweight | have one block that costs as much as 3 to 60 | 5,274 | 0.947 | 0.423 | 1.038 | 1.0 | 0.00 |
| scalable | mostly scale well, and a fifth have hot spots | 18,421 | **0.947** | 0.692 | 1.041 | 0.7 | 0.00 |
| sudden | have cliffs, spikes or saw teeth, and many cannot grow | 7,128 | 0.899 | 0.572 | 1.070 | 0.7 | 0.00 |
| herd | all meet one cliff at once | 2,852 | 1.097 | 0.649 | 1.050 | 2.3 | 0.00 |
| parallel | are perfectly parallel | 10,481 | 1.072 | 0.849 | 1.059 | 1.3 | 0.24 |

`fixed` bills 11,130 on `parallel`. **`scalable` misses its target of 0.92:** its computing alone costs about 0.89 of the oracle's bill.

### Rough hosts

`rough --seed 418806` runs `fleet` four times on hosts that differ, with the overheads that were measured on
[984 one-core hosts](#the-fleet-workload). The bills were 0.643 to 0.656 of dedicated. **Three of the 1,600 jobs were late,** all in one run, the worst at 1.209.

## The pool

Where the bill goes under `adaptive`, from `ebbtide simulate workloads/NAME.json` (`details.minutes` in its report):

| workload | computing | booting | idle | rounding |
| --- | --- | --- | --- | --- |
| `swings` | 95.8% | 0.5% | 3.6% | 0.0% |
| `stampede` | 90.4% | 3.7% | 5.7% | 0.2% |
| `drought` | 90.1% | 3.8% | 5.9% | 0.2% |
| `thrash` | 79.2% | 1.9% | 18.9% | 0.1% |
| `desk` | 78.9% | 9.1% | 11.6% | 0.5% |
| `fleet` | 72.0% | 11.7% | 15.7% | 0.6% |

Short jobs pay for boots, and for the claims that they must hold until they have slack. A job on `swings` spans 22 machines on average.

One pass of the allocator for 400 jobs on 1,000 machines, in median CPU time, from `python benchmarks/allocator.py` on a
busy AMD EPYC host. Runs differ by up to twice. At ten times that size, a pass takes about ten to twenty times as long.

| situation | whole cores | shared, on 11 machines a job |
| --- | --- | --- |
| nothing changes | 9 ms | 6 ms |
| all recover | 11 ms | 42 ms |
| all start, or all begin to share | 18 ms | 57 ms |
| all claims triple | | 14 ms |
| all want three times the workers and cores | 21 ms | 118 ms |

## The simulator's charges

The gauge, the policy, the allocator, the ledger and the simulated cloud's books are the code that runs live. Workers and
coordinators are replaced by a price list, `Charges` in `lab/simulate/job.py`. Every worker takes its turns on a model of its
machine's core scheduler, and its messages to other machines queue for a link of 10 Gbit/s. That loop is in C, so **`simulate`
needs a C compiler named `cc`.** The controller makes one pass a second, on news that is a second old, and notices faults after
its live timeouts. Its own protocol is not simulated here.

`python benchmarks/charges.py DIRECTORY` measures the prices from the history of a replay. These are from a busy 32-core
AMD EPYC host, on loopback. Small state is `desk` and `desk-faults --replicated`, with medians. Large state is
`benchmarks/large-state.json` (256 MiB a worker, checkpoints on a local disk), with means.

| what | charge | measured on |
| --- | --- | --- |
| an iteration | 3.1 ms, plus 0.1 ms a worker, plus 0.12 ms for each block of a worker and 0.05 ms for each of their exchanges | 8,577 iterations: 12 ms on average, which this predicts within 2 ms |
| a move | 8 ms, plus the busiest worker's traffic at 4 GB/s | 87 small; 25 large, of 77 MB in 29 ms |
| a checkpoint | 5 ms, plus a worker's state at 2 GB/s | 1,127 small; 3 large, of 133 ms |
| a restore | 0.48 s, plus a worker's state at 0.5 GB/s | 7 small; 3 large, of 0.5 s, all of which is put down to the bytes |

As in life, a change takes effect two iterations or 2 s after its grant, checkpoints come at the live interval, and a rollback
repeats the iterations since the last one. On a real network, or with a remote store, measure again.
`Charges` can also make hosts uneven, and overheads and pauses random. By default it does not.

From Python, `ebbtide.lab.simulate.run.simulate(workload, policy, options)` returns the report; it also takes other
`charges` and pool `settings`. `--trace` prints every decision with its reason. Jobs are dealt over up to 16 processes,
and the report is the same for any number.

A simulation is kinder than life in that blocks cost the same wherever they run and whatever runs beside them, and a worker needs a core only twice in an iteration. It is
harsher in two ways: a killed worker always causes a rollback, even during a handoff, and no standby takes over from a
controller.

On an AMD EPYC virtual machine of 8 cores, `swings` takes 16 minutes under `adaptive`, and 4 to 5 with whole cores.

**The simulator is meant to be within 3% of a live bill, and is not.** It bills 261 for `desk`. A replay at real speed, with sleep for compute,
billed 352, or 0.97 of dedicated, with no job late. Its 600 workers had 16 cores of an overloaded host. Jobs that lose their slack to overhead never lower their claims.

## The controller's capacity

One controller serves 1,000 machines, 400 jobs and 48,000 workers on a fifth to a quarter of a core, or
[more if they share cores](#jobs-that-share-cores-and-failures-at-the-peak). It serves ten times as many whole-core workers with the
default settings, on most of one core. All figures are from six cores of an AMD EPYC virtual machine whose
other 26 had other work. Agents and coordinators are stand-ins on TLS sockets, unless a section says otherwise.

### A stampede, with the leader killed

`python -m benchmarks.stampede` runs three controllers on etcd, real clients, and the simulated cloud with its rate limits
and 30 to 90 s boots. Every job asks to go from 40 to 120 workers. The spare machines cover 45% of that and the cap 85%;
the rest is served as jobs end. A launch's reply is lost, and the leader is killed about a second in.

| | 400 jobs, 300 spare machines, 900 in all | `--jobs 1200` |
| --- | --- | --- |
| every request granted whole, after | 116 s | 131 s |
| jobs stopped or rolled back; machines orphaned or launched twice | 0; 0 | 0; 0 |
| a standby leads after | 6.6 s | 8.2 s |
| the allocator's slowest pass, with its grants and all that ran between its slices (target at 400 jobs: 200 ms) | 124 ms | 158 ms |
| the leader's cores (target: 0.5) | 0.25 | 0.46 |
| `status` while a controller leads: p99 (target: 100 ms), worst | 45 ms, 201 ms | 43 ms, 700 ms |

Each is one run. The first shared its cores with the fault tests.

### Jobs that share cores, and failures at the peak

`python -m benchmarks.stampede_peak --share` has the same real parts, with Garage, and 1,000 machines of 48 cores that are all
up. The real policy widens 400 jobs at once from 120 to 240 workers, on 20 machines each. Later the work of each rises from 40 to
114 cores. When three quarters of the cores are claimed, the leader and 50 machines are killed. The 96,000 workers exist only
in reports, and no checkpoint is written. These are ranges over three runs on twelve cores of a busy host.

| phase | the leader's cores (target: 0.5) | `status` p99 (target: 100 ms) | records written, KiB/s |
| --- | --- | --- | --- |
| all widen, for 15 s | **0.66 to 0.71** | 59 to 92 ms | 170 to 180 |
| steady | 0.36 to 0.37 | 23 to 27 ms | 40 |
| all claims rise | 0.44 to 0.48 | 75 to 99 ms | 170 |
| the new leader's first 10 s | **0.68 to 0.74** | **0.4 to 1.0 s** | 300 to 330 |

The leader takes at most 270 MiB, and makes 4 to 11 commits a second. The median job is widened after 7 to 8 s, and the slowest
1% after 14 to 15 s. The allocator's slowest pass took 0.25 s before the kill, and 0.3 to 0.5 s after it, when one pass
places over a hundred recoveries. Without `--share`, jobs grow from 40 to 120 whole cores instead. With `--no-kill` too, one
run granted the median job after 3.4 s, and the slowest 1% after 5.5 s.

| after the kill | runs | a job that was hit iterates again: median, slowest 1% | jobs rolled back for each lost machine |
| --- | --- | --- | --- |
| 0.3.0 | 2 | 12.1 to 12.4 s, 12.4 to 12.7 s | 1.1 |
| whole cores | 2 | 12.5 to 13.0 s, the same | 0.8 to 1.0 |
| shared cores | 3 | 15.5 to 16.2 s, the same | 5.1 to 5.2, which is two thirds of all jobs |

No job rolled back twice, or without being hit. A standby leads after 6.2 to 6.7 s, and then waits 5 s for machines to dial. It
waits 15 s for those that the cloud still lists. A stand-in starts at once, so a real job adds [its own restart](#fault-campaigns-and-recovery).

### Larger fleets

`python -m benchmarks.controller_scale --times N` is harsher: machines boot in 3 to 9 s, so they all dial within seconds.
It runs one controller on SQLite. No run had a rollback. With `--share`, 92,000 workers that share cores, on a pool that
shrinks to 830 machines, took 0.57 of a core while they widened and 0.49 afterwards, in one run on a busy host.

| machines, jobs | runs | stampede: length, cores, `status` p99 | steady: cores, `status` p99 | memory |
| --- | --- | --- | --- | --- |
| 1,000, 400 | 3 | 10 to 12 s; 0.35 to 0.42; 24 to 48 ms | 0.20 to 0.24; 3 to 5 ms | 160 MiB |
| 4,000, 1,600 | 1 | 28 s; 0.72; 41 ms | 0.52; 17 ms | 450 MiB |
| 10,000, 4,000 | 3 | 46 to 58 s; 0.94 to 1.02; 63 to 90 ms | 0.80 to 0.86; 38 to 55 ms | 1,020 MiB |
| 13,000, 5,200 | 1 | 92 s; 0.96; 156 ms | 0.87; 51 ms | 1,330 MiB |

The slowest single `status` at 10,000 machines took 0.6 s. One for a job that has just changed waits for the record store.

The heartbeat follows the number of machines and jobs together:

| from | jobs report every | machines report every | a silent machine is given up after |
| --- | --- | --- | --- |
| 0 | 1 s | 1 s | 5 s |
| 3,000 | 2 s | 1 s | 5 s |
| 6,000 | 2 s | 2 s | 6 s, so that a report may still be 4 s late |

It quickens again at four fifths of each threshold, and stays quick if `redial_s` or `coordinator_s` is under 14.

At 10,000 machines the core is nearly full, so give the controller one to itself. When it falls behind, it grants and
lets in more slowly, skips to each peer's newest report (dropping the log lines in the others), and delays its verdicts.
Held to half a core for 70 s of that stampede, it took 122 s, with a p99 of 262 ms and no rollback.

With `--takeover` at 10,000 machines, a new leader loaded the records in about 2 s, and had heard from every job after
24 and 29 s, with no rollback. A standby first waits out the lease, which that does not include.

### Thousands of real workers

```sh
ebbtide replay benchmarks/many_workers.json --replicated --report many.json
```

This runs 40 jobs on 3,200 real workers and 67 simulated machines on one host, with 5 s iterations that are sleep. The
leader, five workers and two machines are killed. Every answer was right, only jobs that were hit rolled back, and the
audit was clean. A worker took 6.4 MiB (its proportional set size).

## Fault campaigns and recovery

Each campaign ran with default settings on eight cores of a busy host, on loopback. Each seed was drawn at random and run once.

| campaign | faults | in mid-handoff | jobs checked | verdict |
| --- | --- | --- | --- | --- |
| `--seed 72100 --faults 300` | 300 | 214 | 46 | clean |
| `--seed 59648 --large --faults 250 --jobs 4 --gap 1.5` | 251 | 171 | 21 | clean |
| `--seed 76496 --sharing --faults 300` | 302 | 176 | 31 | **failed**: nothing was wrong, but no launch fell in a drought, so `keeps-running` was not tried |
| `--seed 10395 --sharing --faults 300`, with droughts that wait for a launch | 301 | 184 | 37 | clean |
| `--seed 3924 --sharing --faults 300`, likewise | 302 | 176 | 29 | clean |

The longest that a machine was leaked was 53 s. The seeded simulation passed all of 5,000 fresh seeds, and of 3,000 more with `--chatty`.
With `--sharing`, 4 of 7,000 failed. Two showed a fault in the pool, which is fixed. **Two still fail:** a claim that was raised for a
move stays raised if the move is declined, and so [exceeds its machines' cores](../docs/scaling.md#the-deadline) until the job is spread again.
[The journal](checking-shared-cores.md) has every run, the failed ones too, and what they found, and [an earlier entry](checking-saved-work.md) has older figures.

The campaign does not reach damaged objects, a full store, unlike processors, checkpoints in a folder, or a cloud that hangs.
The test suite covers each.

On eight virtual machines, `desk` was replayed, with sleep for compute, through three real partitions (one of them one-way), two paused hosts, and
power cuts of a worker host, of one store host and of all three. Every answer was right after 28 rollbacks, no machine was left, and the audit is clean.
It is the last of [three such runs](checking-shared-cores.md#real-partitions-and-power-cuts); each first failed the audit. Such faults cost time: jobs took up to a sixth longer than their baselines.

`python -m benchmarks.recovery` ran at real speed, on 12 cores of the same host, with small state and iterations of about 30 ms
of sleep. A job counts as recovered once its new term has finished an iteration. The stores are replicated unless stated.

| from | until | target | median | worst | trials |
| --- | --- | --- | --- | --- | --- |
| a worker's SIGKILL, 16 workers, embedded stores | recovered | 1 s | 0.23 s | **1.38 s** | 12 |
| a worker's SIGKILL, 16 workers | recovered | 1 s | 0.28 s | **1.56 s** | 12 |
| a worker's SIGKILL, 120 workers | recovered | 1 s | **1.08 s** | **1.19 s** | 12 |
| a coordinator's SIGKILL, 16 workers | recovered | 1 s | 0.26 s | 0.34 s | 4 |
| a machine is cut off | recovered, on a spare | 8 s | 5.3 s | 5.4 s | 4 |
| a machine freezes | recovered, on a spare | 8 s | 5.0 s | 5.1 s | 4 |
| the leader is killed | a standby leads | 10 s | 5.9 s | 6.2 s | 5 |
| the leader is paused | a standby leads | 10 s | 6.1 s | 6.2 s | 5 |
| the leader is killed, with a launch's reply lost | the machine is in its successor's ledger | 30 s | 5.7 s | 6.2 s | 4 |
| the leader is killed, with a machine that no ledger knows | it is ended | 30 s | 5.7 s | 6.2 s | 4 |

Figures in bold miss their target. After three kills on one machine within five minutes a job leaves that machine, and with no
spare it waits for a boot: about 1 s here, and 30 to 90 s in a cloud. The running job had no rollback in the 10 takeovers, and
its longest iteration in any of them took 0.09 s.

With no controller at all, the target is 120 s. These ran on embedded stores.

| machine | from | median | worst | trials |
| --- | --- | --- | --- | --- |
| idle, and only just up | the controller's death | 98 s | 98 s | 4 |
| with workers whose coordinator is dead | the controller's death | 90 s | 91 s | 4 |
| just launched into a 90 s boot | the controller's death | 105 s | 105 s | 4 |
| just launched, and never boots | the controller's death | 106 s | 106 s | 4 |
| of a job that has finished computing | its last iteration | 91 s | 91 s | 1 |
| of a job that has lost a worker | its last iteration | 91 s | 91 s | 1 |
| of a job with a frozen machine | its last iteration | 110 s | 110 s | 1 |

## The stores

`python -m benchmarks.stores`, on one 32-core machine with all members on loopback and one disk, while other work kept
the load average at about 25. Treat them as lower bounds on speed.

| records | SQLite | etcd |
| --- | --- | --- |
| commit of one 500-byte record, median | 0.7 ms | 5.1 ms |
| records a second, in commits of 100 | 37,800 | 6,500 |
| take the lead and load 21,000 records | 0.16 s | 1.0 s |
| takeover from a killed leader, worst of 3 | 0.03 s | 5.8 s |
| takeover from a paused leader, worst of 3 | 5.1 s | 6.2 s |
| takeover while etcd's own leader falls silent too, worst of 5 | | 7.6 s |
| longest commit when etcd's leader is killed / paused, worst of 4 | | 2.3 s / 3.2 s |
| longest commit while a member returns empty, worst of 8 | | 1.0 s |

| checkpoints | directory | Garage |
| --- | --- | --- |
| 1 KiB objects written a second, 24 at once | 540 | 400 |
| 64 KiB objects written a second, 24 at once | 660 | 300 |
| one 256 MiB object written | 240 MiB/s | 110 MiB/s, with 17 MiB of extra memory |
| 64 MiB objects written, 6 at once | 1,160 MiB/s | 280 MiB/s |
| 64 MiB objects read, 6 at once | 2,370 MiB/s (cached) | 400 MiB/s |
| an emptied node refilled with 1 GiB | | 20 s |

`python -m benchmarks.store_soak etcd|garage SECONDS` crashes members and spoils disks at random, and checks every
confirmed write.

## Bulk data

`python -m benchmarks.bulk_data` moves 10 GiB each way, and compares each leg with `cp` and `sync`, of which it
takes the quicker of two runs. These are GiB/s for 8 workers on a 32-core VM that ran nothing else, where `cp` ran at 1.7 to
1.9 GiB/s. Each figure is one run, with its share of that run's `cp` speed in brackets. The first run of each kind on a fresh
VM was slower, and was stopped after 130 s with no figures. Garage's column is from a busy host.

| leg | a folder, on its host | a folder, through the controller (`--remote`) | three local Garage nodes, 3 GiB |
| --- | --- | --- | --- |
| upload | 1.16 (0.65), 1.48 (0.77) | 0.63 (0.33), 0.79 (0.46) | 0.16 (0.09) |
| blocks read | 2.64 (1.47), 3.04 (1.58) | 2.16 (1.12), 3.47 (2.02) | 0.50 (0.30) |
| blocks write | 1.66 (0.88), 1.55 (0.87) | 1.69 (0.90), 1.71 (1.00) | 0.19 (0.18) |
| fetch and `sync` | 1.19 (0.63), 1.19 (0.67) | 0.59 (0.31), 0.51 (0.30) | 0.33 (0.32) |

The upload row leaves out the second read of the input, which takes 0.2 s for each GiB that is in the page cache.
On the folder's host, the two legs of a way together reach 0.37 to 0.52 of the speed of one copy.

| peak memory, MiB | client | controller | coordinator | worker, whose blocks are 64 MiB |
| --- | --- | --- | --- | --- |
| on the folder's host | 403 | 73 | 46 | 168 |
| through the controller | 359 | 233 | 46 | 168 |
| Garage | 282 | 341 | 54 | 231 |

## The archive

`python -m benchmarks.archive` gives one controller 100,000 ended jobs. These figures are from one run on a 32-core
virtual machine that was busy with other work, with SQLite and a folder in memory. A remote store adds about three reads
to a look-up or a page, and 180 to `cost`.

| | no jobs | 100,000 archived |
| --- | --- | --- |
| the controller's memory on taking the lead | 71 MiB | 71 MiB; 114 MiB after all the calls below |
| from the start of its process until it leads | 0.5 s | 1.6 s |

| call, with 100,000 archived jobs | median | worst |
| --- | --- | --- |
| `status` by id; by name | 8 ms; 6 ms | 25 ms; 27 ms |
| a page of 1,000 jobs | 16 ms | 99 ms |
| all jobs | 2.2 s | 2.8 s |
| `cost` of all jobs | 0.76 s | 0.80 s |
| `delete` | 8 ms | 43 ms |

The catalogue then takes about 27 MiB. Ended jobs that an earlier version left in the record store move in the background,
at about 110 a second on a disk, and can be used meanwhile.

## The examples and the engine

For a sense of scale, the CPU seconds of one iteration, all 128 blocks together, on the machine named below:

| job | parameters | CPU seconds |
| --- | --- | --- |
| `Heat` | `size=4096 substeps=8` | 0.8-1.0 |
| `Relax` | `size=3072 sweeps=32 moves=16` | 0.8 to 5.3 as the source swells |
| `ConjugateGradients` | `size=1024 inner=25` | 0.7-1.3 |
| `Integrate` | `frequency=2000 period=8` | 0.35 to 4.5 over a period |

The engine's own CPU time for one worker of 8 blocks, without the network. Measured by `python benchmarks/engine.py` on a
32-core AMD EPYC virtual machine that was busy with other work, in one run. "Cold" is with 120 workers taking turns on one core.

| an iteration with | warm | cold |
| --- | --- | --- |
| no calls | 0.05 ms | 0.10 ms |
| one reduction | 0.10 ms | 0.17 ms |
| ghost cells on four sides, and one reduction | 0.28 ms | 0.63 ms |
| 50 reductions of a float | 1.4 ms | 2.6 ms |

## The fault campaigns of 0.4.0

| run | outcome |
| --- | --- |
| Seven live campaigns, with 2,102 faults and 215 jobs | No wrong answer or lost data. Two failed, each through a bug that is now fixed: one block ran outside its turn on a core, and `ebbtide.run` broke a client's reads. A third failed because it never tried one check. |
| 2,700 seeds of the deterministic simulation, before those fixes | All passed. |
| 5,000 seeds with shared cores, before those fixes | All passed. |
