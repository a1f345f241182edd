# The figures of releases 0.2.0 to 0.5.0

In those releases a worker's blocks shared one process, so these figures say nothing sure of today's code. They are the marks to beat.
Each command is that of its release. [Performance](../docs/performance.md) has today's figures.

Jobs computed for **real**, by **sleeping** for a stated cost, or **simulated** in virtual time. All hardware was AMD EPYC virtual machines, and
"busy" means that other work shared the host. Bold figures missed their targets. The bills of 0.4.0 were measured before its last adjustments to
`adaptive` and the allocator. [Another entry](measurements.md) has fuller tables, older runs and the failed ones.

## A fleet of real solvers

Real compute, 0.4.0. Twelve NumPy jobs of fixed size 8 run for 15 to 30 minutes on 8-core VMs, with boots of 30 to 90 s and
default settings. Each is compared with the median of three `mpiexec` runs. The stores' three VMs are not billed.

```sh
python -m benchmarks.fleet run --cluster DIRECTORY --policy adaptive --json adaptive.json
```

| policy | machine-minutes | billed cores busy | all jobs' time over MPI's | jobs over 1.10 |
| --- | --- | --- | --- | --- |
| `fixed` | 362 | 59% | 1.06 | 4 of 12, the worst at 1.46 |
| `adaptive` | 323, or **0.89** (target: 0.80) | 66% | 1.09 | **5 of 12,** the worst at 1.40 |

Every answer was right. Each row is one run, on the same twelve VMs. MPI ran on others, and a job's slowest MPI run took 1.07 to
2.00 times its fastest, so much of the lateness is the machines'.

Three jobs communicate too often to share cores, and save nothing. The other nine took 0.96 to 1.15 times as long as under `fixed`.
Their computing was 11% slower on full machines, and **their baselines rose with it,** so Ebbtide did not see that as lateness.

## Real solvers beside `mpiexec`

Real compute, 0.3.0. Whole runs of 8 workers at fixed size, with checkpoints on, against MPICH with one rank a core. Figures are
medians of five 8-core VMs, whose speed wanders by 20%. The targets are 1.05 (1.00 for stencils in eight blocks), and a
[baseline](../docs/scaling.md#the-deadline) within 3% of MPI's time.

```sh
python -m benchmarks.solvers --seconds 135
```

| solver | time over MPI's: 1 block a worker | 8 blocks | baseline's error: 1 block | 8 blocks |
| --- | --- | --- | --- | --- |
| `transpose`: bulk all-to-all | **1.08** | **1.30** | -1% | **+14%** |
| `spectral`: 3-D FFTs | 1.03 | 0.95 | **-10%** | **-21%** |
| `krylov`: 1,025 reductions an iteration | **1.23** | **2.10** | **-4%** | **+43%** |
| `stencil`: 64 MiB a worker | **1.09** | **1.03** | +3% | **-9%** |
| `boltzmann`: 92 MB a worker | **1.11** | 0.55 | **+5%** | **-50%** |
| `particles` | **1.07** | 0.97 | **-5%** | **-22%** |
| `sweep` | 1.05 | **1.25** | +1% | **+20%** |

Small blocks suit the cache, but each NumPy call does less work. 0.4.0 takes up to 4% more processor time on these solvers.

## Simulated bills

Simulated, 0.4.0, under `adaptive`. No job was late. [Simulating](../docs/simulating.md#simulating) defines the dedicated and oracle bills.
The last four columns split the saving, in percent of the dedicated bill. They, and `swings`, predate small changes to the policy.

```sh
python -m benchmarks.policies       # about ten CPU-hours; name a part for less
```

| workload | over dedicated | over oracle | worst stretch | sharing machines | rebalancing | resizing | lending cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `swings` (800 jobs) | 0.482 | 0.871 | 1.052 | 11.6 | 24.2 | 5.3 | 10.7 |
| `stampede` | 0.521 | 0.939 | 1.026 | 17.8 | 16.2 | 3.7 | 10.3 |
| `drought` | 0.539 | 0.924 | 1.031 | 17.4 | 13.3 | 3.4 | 12.0 |
| `thrash` | 0.714 | 0.804 | 1.050 | 2.4 | 0.1 | 2.8 | 23.1 |
| `desk` | 0.705 | 1.021 | 1.008 | 6.9 | 6.9 | -0.3 | 14.6 |
| `fleet` | 0.614 | 1.151 | 1.006 | 14.3 | 14.3 | 1.2 | 9.0 |

Many of these jobs have hot spots. One that you have already balanced will not see the saving from rebalancing.

| other policies on `swings` | over oracle | late jobs | tuned: over oracle | late jobs |
| --- | --- | --- | --- | --- |
| `fixed` | 1.597 | 0 | | |
| `balanced` | 1.159 | 0 | | |
| `static` | 1.167 | 33 | 1.156 | 0 |
| `live-thresholds` | 1.145 | 27 | 1.163 | 11 |
| `hpa` | 1.061 | 230 | 1.279 | 1 |

Eleven generated families of 100 jobs billed 0.42 to 0.85 of dedicated, with none late. The family that scales well billed
**0.934 and 0.947** of the oracle, on two seeds (target: 0.92). On noisy simulated hosts, **3 of 1,600** jobs were late, the worst at 1.209.

`ebbtide replay workloads/desk.json`, with sleep, on four 8-core VMs, billed **0.73** of dedicated (target: 0.72), with no job late.
That was 2.3% above the simulator's bill for the same code. The two agree only while [the hosts have CPU to spare](#400-jobs-with-faults).

The simulator misses its target of 15 minutes for [eight hours of 400 jobs](quiet-timings.md#the-simulators-speed). One run on
32 quiet cores was stopped at that limit, after **4.7 simulated hours.** At that pace the whole takes about 26 minutes.

## 400 jobs with faults

Sleep, 0.2.0, one run each. Workers and the controller are killed in mid-handoff, and machines vanish or are cut off. Every answer
was right, and the audit was clean.

```sh
ebbtide replay workloads/fleet.json --cluster .ebbtide --report fleet.json
```

| 972 machines on | over dedicated | late jobs | pause of a resize: median, worst | the controller |
| --- | --- | --- | --- | --- |
| 38 hosts of 8 cores | 0.670 | 0 | 5 ms, 90 ms | 0.32 of a core |
| 984 hosts of one core, with earlier code | 0.695 | **7,** the worst at 1.119 | 71 ms, 1.8 s | 0.42 of a core |

**0.4.0 has not run the whole fleet, and does worse on one-core hosts.** There one core runs all 16 slots' workers, so every overhead
counts 16 times. This is every twentieth job, on the same 45 one-core VMs, with faults. Every answer was right.

| release | runs | over dedicated | late jobs, of 20 |
| --- | --- | --- | --- |
| 0.2.0 | 1 | 0.77 | 0 |
| 0.4.0 | 2 | **0.87 and 0.90** (simulated: 0.67) | **3 and 5,** the worst at 1.30 |

## Resizes

Sleep, on a quiet 32-core VM, with iterations of 0.5 s. The pause is the worst iteration around a resize, less the median one.
Time lost is all extra time from the request on, and its target is a tenth of an iteration. Ebbtide's figures are of 0.4.0, and span
the medians of three runs. The others are older pauses: MPI has its new ranks already started, or restarts from a file in memory.

```sh
python -m benchmarks.resize small large --iterations 50 --quiet 3     # --restart and --torchrun add those columns
```

| workers | time lost | pause | MPI | MPI, restarted | torchrun |
| --- | --- | --- | --- | --- | --- |
| 96 to 120, 8 MiB | **144 to 269 ms** | 45 to 75 ms | | | |
| 120 to 96, 8 MiB | **159 to 246 ms** | 134 to 143 ms | 15 ms | 2.3 s | 24 s |
| 8 to 16, 1 GiB | **65 to 100 ms** | 34 to 48 ms | 64 ms | 0.83 s | 3.9 s |
| 16 to 8, 1 GiB | **112 to 125 ms** | 25 to 34 ms | 63 ms | 0.83 s | 7.5 s |

The worst single resize lost 293 ms. Shrinks cost more than [they did in 0.3.0](quiet-timings.md), and on a busy host
a resize of 120 workers has lost up to 1.1 s.

Larger state and real networks miss the target too. These are of 0.2.0:

| resize | time lost: median | worst | command |
| --- | --- | --- | --- |
| 48 to 32 workers, 8 GiB, one host | **131 ms** | **225 ms** | `python -m benchmarks.resize heavy-1` |
| 16 to 8, 1 GiB, VMs at 1 Gbit/s, with Garage | **292 ms** | **632 ms** | `python -m benchmarks.resize large --cluster DIR` |
| 24 to 16, 4 GiB, emulated 1 Gbit/s, busy host, one trial | | **1.9 s** | `python -m benchmarks.resize heavy-0 --slow-network --iterations 600` |

A move hides only behind computing that does not need the block, so a solver with many reductions waits for the whole transfer.

## Iterations, checkpoints and data

| what | figure | measured on | command |
| --- | --- | --- | --- |
| An iteration's overhead, 120 workers | **12 to 13 ms** (MPI: 5.5; target: 1.5 times that); about 145 with a checkpoint's copy | sleep, 0.4.0, 32 quiet cores | `python -m benchmarks.resize overhead small` |
| The same, 240 workers | 59 ms on whole cores, 70 on shared | sleep, 0.4.0, 11 busy cores | `python -m benchmarks.resize wide` |
| Time lost to checkpoints of 256 MiB a worker | 0.7 to 0.9% | real compute, 0.2.0, 8 cores | `python -m benchmarks.resize busy-checkpoints` |
| The same, 1 GiB over 1 Gbit/s | 0.2 to 0.4%; **3.6%** with 50 reductions an iteration | sleep, 0.2.0, emulated links | `python -m benchmarks.resize large-saves solver-saves --slow-network --iterations 600` |
| An idle worker's memory | **10.6 MiB** (target: 10) | 0.4.0 | `python -m benchmarks.resize idle` |
| Uploading or fetching 10 GiB | 1.2 to 1.5 GiB/s on the store's host; 0.5 to 0.8 through the controller | 0.3.0, 32 quiet cores | `python -m benchmarks.stores bulk` |

## Recovery

Sleep, 0.3.0, small state, replicated stores, on 12 cores of a busy host, with 4 to 12 trials each. A job has recovered once it has
finished an iteration.

```sh
python -m benchmarks.recovery
```

| from | until | median | worst | target |
| --- | --- | --- | --- | --- |
| one of 16 workers is killed | recovered | 0.28 s | **1.56 s** | 1 s |
| one of 120 is killed | recovered | **1.08 s** | **1.19 s** | 1 s |
| a machine is cut off | recovered, on a spare | 5.3 s | 5.4 s | 8 s |
| the leader is killed | a standby leads, and ends leaked machines | 5.9 s | 6.2 s | 10 s |
| the only controller dies (embedded stores) | idle or stalled machines are off | 90 to 110 s | 110 s | 120 s |

## The controller

Agents and coordinators are stand-ins on TLS sockets, on 6 to 12 cores of a busy host. The targets, for 1,000 machines, are half
a core and a p99 of 100 ms for `status`.

```sh
python -m benchmarks.controller_scale load --times 10
python -m benchmarks.controller_scale peak --share
```

| machines, jobs | phase | the leader's cores | `status`, p99 | release |
| --- | --- | --- | --- | --- |
| 1,000, 400, whole cores | steady | 0.20 to 0.24 | 3 to 5 ms | 0.2.0 |
| 10,000, 4,000, whole cores | steady | 0.80 to 0.86 | 38 to 55 ms | 0.2.0 |
| 1,000, 400, 96,000 workers that share | steady | 0.36 to 0.37 | 23 to 27 ms | 0.4.0 |
| | all grow at once | **0.66 to 0.71** | 59 to 92 ms | 0.4.0 |
| | after the leader and 50 machines die | **0.68 to 0.74** | **0.4 to 1.0 s** | 0.4.0 |

In that failure, each lost machine rolled back five jobs that share cores, against one with whole cores. They iterated again
after 16 s.

## What the fixes of 0.5.0 cost

The commit before the fixes (2993430) and the fixed code (26a8516 for the solvers, 0aa7044 for the rest) ran alternately on 32 quiet cores. Each figure is the median of three short runs,
with their range. The other sections were not measured again.

```sh
python -m benchmarks.solvers stencil krylov --workers 16 --blocks 1 8 --seconds 3 --runs 1      # real compute
python -m benchmarks.resize small checkpoints --peer-runs 0 --iterations 16 --quiet 3           # sleep
```

| what | before | after |
| --- | --- | --- |
| An iteration of `stencil`, 1 block a worker | 2.80 s (2.57 to 2.88) | 2.61 s (2.53 to 2.72) |
| The same, 8 blocks | 2.43 s (2.14 to 2.83) | 2.42 s (2.33 to 2.68) |
| An iteration of `krylov`, 1 block a worker | 1.72 s (1.40 to 1.77) | 1.44 s (1.44 to 1.61) |
| The same, 8 blocks | 2.44 s (2.14 to 2.62) | 2.84 s (2.62 to 2.92) |
| Starting `krylov`, 8 blocks | 0.85 s (0.83 to 1.10) | 1.31 s (1.25 to 1.37) |
| Storing the end of `stencil`, 8 blocks | 0.53 s (0.52 to 0.54) | 1.54 s (1.38 to 1.66) |
| The longest pause of a growth from 96 to 120 workers | 38 ms (36 to 54) | 115 ms (110 to 121) |
| An iteration's overhead at 120 workers | 13.0 ms (11.4 to 13.8) | 14.3 ms (13.7 to 14.6) |
| Peak memory with 256 MiB a worker, over its state | 2.12 | 2.19 |

Later fixes lengthened that growth's pause again. Three runs of 4e806e6 took 292, 228 and 236 ms, and the runs of 73427b6 between them
310, 312 and 290 ms. An iteration's overhead at 120 workers was 13.5 to 14.3 ms, and then 12.5 to 13.6.

Merging SQLite's log at each commit took a commit of one record from 0.8 ms (0.7 to 0.8) to 1.4 ms in each run, and one of 100 from
2.1 ms (1.8 to 2.1) to 3.5 ms (3.3 to 3.8), by `python -m benchmarks.stores records` at cbd5afa and 6915710.

Files now move and are saved with their blocks. Eight blocks each appended 1 MiB to a file and slept 0.1 s, 64 times, and went from 8 workers
to 4 half-way. That move's pause rose from 13 ms (0 to 14) to 135 ms (106 to 146) at 7a25d0e, and the run from 9.3 s (9.3 to 9.4) to 9.5 s (9.4 to 9.5).

The fixes from 4e806e6 to 0d8d4be added nothing that three runs each could show: the whole command took 24.3 s (22.4 to 24.6), and then 22.7 s (21.9 to 28.2).

Simulated bills rose by 0.2 to 0.5%, and by [0.6 to 4.5% more](bugs/h10-declined-moves-overbook.md) for safe swaps.
The [upgrade page](../UPGRADING.md#050) gives the room that the stores now take.

## Fault campaigns

Sleep and small real solvers, on a busy host. [Contributing](../CONTRIBUTING.md#fault-tests) has the commands.

| run | outcome |
| --- | --- |
| Three live campaigns, with 903 faults and 77 jobs: plain at 03de9d5, `--sharing` and `--large` at b07848b | No wrong answer or lost data. An earlier plain one failed, through [a bug that is now fixed](bugs/first-run-removes-import.md). |
| 900 runs of the deterministic simulation at 71fc7d1, a third with shared cores and a third `--chatty` | All passed. |
| An independent tester's (a model's) check of 16,336 calls at b8b364c: 125 jobs and 151 faults, for 10 minutes on each kind of store | No broken promise. It did not try damage, full disks or upgrades. |
| `desk` on eight VMs, with real partitions and power cuts, 0.4.0 | Every answer right after 28 rollbacks, and a clean audit. Two earlier runs failed the audit at first. |
