# Breakdowns of the figures for 0.6.0

[Performance](../docs/performance.md) has the headline figures. These are the fuller tables behind them, as measured at commit a9427516. Unless another is named, the hardware is
AMD EPYC virtual machines, and "busy" means that other work shared the host. Bold figures miss their targets.

## Solvers

On 4 workers, besides the iterations:

| | `ebbtide run` | Python job, 1 block a core | 8 blocks a core |
| --- | --- | --- | --- |
| Besides: the start, s (MPICH: 0.2 to 0.5) | 0.6 to 1.0 | 0.9 to 1.2 | 1.3 to 2.2 |
| Besides: the end, s (MPICH: up to 0.2) | 0.2 to 1.0 | 0.6 to 2.0 | 0.5 to 3.2 |

A solver that waits thousands of times a second should have few blocks a core. Four workers flatter `transpose`'s small blocks: on three cores they took 1.26.

The same measure with 8 workers, on 32-core VMs whose own speed varied up to twofold between runs of 6 to 20 s. Two hosts are network namespaces on 10 Gbit/s, where MPICH uses TCP and does not encrypt.
`transpose` on one host has six runs, and the rest three. Those of `krylov` on one host, and half of `transpose`'s, ran beside another solver.
The `transpose` rows were timed before [the last change to long messages](slowest-cores.md#only-in-exchanges-with-many).

```sh
python -m benchmarks.solvers transpose --seconds 12 --runs 1 --blocks 1
python -m benchmarks.solvers krylov --seconds 7 --runs 1 --blocks 8
python -m benchmarks.solvers krylov transpose --hosts 2 --seconds 6 --runs 1 --blocks 1
```

| solver | by `ebbtide run` (1.05) | Python job, 1 block a core (1.10) | 8 blocks (1.5) |
| --- | --- | --- | --- |
| `krylov` | **1.06** (0.97 to 1.40) | | **3.39** (2.77 to 3.91) |
| `transpose` | **1.15** (1.05 to 1.46) | 1.09 (1.08 to **1.21**) | |
| `krylov`, on two hosts | 0.74 (0.62 to **1.15**) | 0.70 (0.53 to 0.95) | |
| `transpose`, on two hosts | 0.92 (0.90 to 0.97) | 0.89 (0.87 to 0.89) | |
| `stencil`, on two hosts, with 4 workers on a busy Intel Xeon VM | **1.07** (1.04 to 1.14) | **1.12** (1.11 to 1.15) | |

Two of the fleet's jobs, each with eight cores to itself and eight blocks a core, in three runs of 12 to 42 s under MPICH. Another solver ran on the same VM.

```sh
python -m benchmarks.solvers.fleet groundwater seismic --minutes 0.5
```

| job | its iterations, over `mpiexec`'s whole time | with its start and end |
| --- | --- | --- |
| `groundwater`: a wait every millisecond | **1.41** (1.29 to 1.45) | **1.49** (1.36 to 1.54) |
| `seismic`: one every 8 ms | 0.79 (0.69 to 0.80) | 1.00 (0.96 to 1.05) |

## Messages

By `python -m benchmarks.messages --runs 5`, on four cores of a busy 32-core AMD EPYC virtual machine, with OpenSSL 3.0. Cells are medians and ranges.
Two machines are TCP on loopback, where `mpiexec` does not encrypt. A newer OpenSSL is faster: in three runs each, 4 MiB went at 2.7 to 3.8 GB/s with 3.6, at 1.6 to 1.8 with 3.0, and at 3.9 to 5.3 under `mpiexec`.

| | one machine | `mpiexec` | two machines | `mpiexec` |
| --- | --- | --- | --- | --- |
| 8 bytes one way, µs | 0.67 (0.48 to 0.70) | 1.5 (1.2 to 1.6) | 6.6 (6.0 to 7.4) | 6.2 (5.8 to 7.8) |
| 64 KiB, GB/s | 14 (13 to 29) | 4.6 (4.3 to 6.7) | 1.5 (1.3 to 1.8) | 3.6 (2.4 to 3.7) |
| 4 MiB, GB/s | 25 (22 to 36) | 6.8 (6.4 to 11) | 2.0 (1.7 to 2.4) | 5.6 (4.6 to 6.1) |
| Allreduce of 4 ranks, µs | 1.9 (1.3 to 2.1) | 0.9 (0.4 to 1.1) | 11 (10 to 14) | 11 (9.5 to 13) |
| Allreduce of 32 ranks, µs | 70 (67 to 71) | | 97 (92 to 105) | |
| A drain of 32 ranks, ms | 1.1 (1.0 to 1.5) | | 1.8 (1.2 to 2.8) | |

## Resizes

Sleep. The targets are a pause of 200 ms, and 500 ms lost in all. The first table has one resize each way, with 8 MiB of state. All its workers
shared a 32-core VM that ran nothing else.

```sh
python -m benchmarks.resize few small --iterations 30 --quiet 3 --peer-runs 0
```

| | 120 ranks | 960 ranks |
| --- | --- | --- |
| From 96 to 120 workers: the longest pause | **217 to 245 ms** | **1.5 to 1.6 s** |
| All the time lost | 275 to 310 ms | **1.5 to 1.7 s** |
| From 120 to 96: the longest pause | **261 to 361 ms** | **1.5 to 2.1 s** |
| All the time lost | 308 to 415 ms | **1.8 to 2.5 s** |
| A plain iteration's median overhead | 15 to 20 ms | 87 to 108 ms |
| The overhead of one with an early checkpoint's copy | 428 ms, seen once | medians of 4.0 to 5.7 s, and 6.6 at worst |

The ranges are of three runs. The resizes of 120 ranks are of [today's code](slowest-cores.md#before-and-after), and the rest of [a little earlier](moulds.md#on-120-workers). The VM's memory in use peaked at 52 to 53 GiB.

On a very busy host, each small rank that a worker takes holds the job for about 45 ms.

## Recovery

Sleep, with three small ranks a worker, in one run on a 32-core VM that ran nothing else. The cluster itself raised its load to between 32 and 62.

```sh
python -m benchmarks.recovery kill --trials 1
```

| killed | kills | until an iteration has finished again: median (target: 1 s) | worst |
| --- | --- | --- | --- |
| One of 16 workers, with embedded stores | 3 | 0.99 s | **1.9 s** |
| The same, with replicated stores | 3 | **2.5 s** | **3.9 s** |
| That job's coordinator | 1 | **2.6 s** | |
| One of 120 workers, with replicated stores | 3 | **8.0 s** | **8.5 s** |

## Starts, memory and checkpoints

| what | figure | measured on | command |
| --- | --- | --- | --- |
| A job of 8 blocks that computes nothing | 0.35 to 0.41 s with `ebbtide.run`; 1.7 to 2.1 s on a cluster, and 4.1 to 4.9 s of processor time; 8.6 to 9.8 s for `ebbtide check` | three runs on 16 cores of a 32-core VM, beside other benchmarks | `python -m benchmarks.small_job` |
| A Python rank's own memory | **13 MiB,** and at most **25** once it has moved (target: 10). Its worker has at most 27 more, for its copy. Equal pages are shared in both, by an amount that has not been measured. | 8 ranks a worker | |
| What 64 ranks with 3 MiB of state each lose, on 8 cores that all compute | 1.7 s (1.4 to 2.1) to the start, from the submission; 1.2 s (0.9 to 1.5) to the first checkpoint, and 0.5 s (0.4 to 0.7) to the second; 1.0 s (0.9 to 1.2) to the end | medians and ranges of nine runs on a 32-core VM, beside other benchmarks | `taskset -c 16-23 python -m benchmarks.copies.small_ranks` |
| Submitting 50 cases, of 2,350 files and 54 MB in all, as an array; and fetching one file of each | 4.4 s; 2.1 s | the worst of three runs on two cores of a busy host, with a folder as the store | `python -m benchmarks.sweeps` |
| Submitting a case of 100,000 files of 500 bytes, whether or not it was submitted before | 4.9 s. Its job takes about 15 s more to start. | the same | the same |
| `ebbtide run` of a program that does nothing, with 4 ranks on a warm machine | 0.7 to 0.8 s for C or LAMMPS, and **1.4 s** for Python (`mpirun`: 0.4 to 0.55; target: 1.2) | [four busy cores](starts-and-ends.md) | |
| A worker's own processor time, with its saves | 0.6 to 0.9% of a core, once its job has started | [the same](what-workers-cost.md) | |
| Saving a rank | It stands for 13 ms with 32 MiB, and 43 with 288, in one run | one busy core | `taskset -c 0 python -m benchmarks.snapshots` |
| A traced rank's `write` | 0.5 µs to its output, 21 to 24 to a pipe, and **49 to 60** to a file (untraced: under 1) | one busy core | the same |

## Fast copies

Every core computes, and each step changes all the state. Machines are network namespaces of one slot, on two cores of a busy 32-core VM. Each column is one run, and no save fell within it.

```sh
taskset -c 0,1 python -m benchmarks.copies --machines 2 --seconds 115 --mbit 10000
```

| | target | 2 machines, 256 MiB a worker, 10 Gbit/s | 2 machines, 66 MiB, 200 Mbit/s | 8 machines, the same |
| --- | --- | --- | --- | --- |
| Time lost to copies | under 1% | **2.0%** | 0.9% | **2.8%** |
| A machine dies: work lost | under 30 s | 26 s | 3 s, just after a copy | 26 s |
| It iterates again after | under 10 s | 2.9 s | 9.4 s | 9.5 s |
| The rate of copies | 3.5 times, on 4 times the machines | 512 MiB/s | 44 MiB/s | 144 MiB/s, or **3.3 times** |
| Storing its end, in a folder | | 0.9 s | 0.6 s | 1.1 s |

Three more runs like the first column, without the kill, on a 32-core VM that ran only such benchmarks. Each measured one or two copies. Cells are medians and ranges.

| `--ranks`, for each worker | time lost | between copies | rate |
| --- | --- | --- | --- |
| 1 | **2.2%** in all three | 26 s (26 to 27) | 555 MiB/s (539 to 596) |
| 8 | **2.3%** (2.2 to 2.7) | 26 s (25 to 29) | 155 MiB/s (144 to 166) |

A machine that froze (`--silent`) cost 25 s of work with one rank and **31 s** with eight, and the job iterated again after 6.4 and 8.2 s. That is one run each, on three cores of a busy VM.

`--cluster` runs the same on any cluster that is up. These are [single runs](separate-hosts.md#fast-copies-on-8-and-32-machines) on separate VMs of two cores, with 256 MiB a worker, over a tunnel:

| machines | time lost | between copies | iterating again | rate |
| --- | --- | --- | --- | --- |
| 8 | **4.5%** | **32 s** | **10.5 s** | 682 MiB/s |
| 32 | not measured | not measured | not measured | about 1,260 MiB/s, or **1.85 times** |

One worker's copy alone, with 256 MiB that have all changed, on two cores of a busy VM (`python -m benchmarks.copies.stages --machines 2 9 20`):

| machines | 2, whole | 9, coded | 20, coded |
| --- | --- | --- | --- |
| Processor time without the capture, in five copies | 200 to 315 ms | 475 to 540 ms | 650 to 760 ms |
| Memory of one copy, over the state | 2 | 1.8 | 1.67 |

With 2 GiB a core and 256 MiB a worker, all of a machine's processes take 3.4 times the state between copies, and 5.8 at the peak. In a VM whose fresh pages are slow they keep **6.5** times, of which the kernel may take 4
([single runs](coded-copies.md#memory)).

## The controller

Jobs share cores. Agents and coordinators are stand-ins on TLS sockets, so each time is the controller's part alone. Three controllers, their stores and the stand-ins had
four cores of a very busy 32-core Intel Xeon VM, where the stand-ins ran at a niceness of 10. Each column is one run, and a campaign shared those cores for part of the smaller one.

```sh
taskset -c 16-19 python -m benchmarks.controller_scale crowded --jobs 400
```

| | target | 400 jobs, 3,333 waiting | 1,200 jobs, 10,000 waiting |
| --- | --- | --- | --- |
| Machines: the quota, and those held at the crash | | 1,127; 538 | 3,163; 2,150 |
| Workers | | 30,000 | 83,000 |
| The allocator's slowest pass, by the wall | 0.25 s | **0.31 s** | **0.93 s** |
| `status` at p99: as jobs begin to share | 250 ms | 73 ms | 169 ms |
| while the queue is submitted | 250 ms | 48 ms | 115 ms |
| steady | 250 ms | 33 ms | 165 ms |
| while a fifth of the machines have notice | 250 ms | 119 ms | **587 ms** |
| after the crash, once a standby leads | 250 ms | **439 ms** | **1,675 ms** |
| Submitting the queue | | 39 s | 143 s |
| Rollbacks when a fifth of the machines get two minutes' notice | none | none, for 116 | none, for 538 |
| The leader and 5% of the machines die: a standby leads after | | 7.0 s | 11.3 s |
| Every job iterates again after | 20 s | 15.5 s, for 241 jobs | **31 s,** for 588 |
| The leader's cores, and its memory | | 0.5 to 0.7; 256 MiB | 0.8 to 0.9; 558 MiB |

[Other runs](takeover-and-backlog.md#other-runs-of-the-final-code), on cores that were shared throughout, were slower: up to **0.54 s** for a pass of 400 jobs, and **56 s** for the recovery of 1,200.
