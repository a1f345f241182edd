# A fleet in which every job is memory-bound

The target: no late job, and no dearer than `fixed`. **In this small test `adaptive` was dearer,** by one machine in three. The host was too
noisy to settle lateness.

## Method

`ebbtide replay W.json --compute real --speed 4`, at 7f50904, on eight cores of a shared AMD EPYC: a quota of four machines with two
cores of their own each. Every job is a `stencil`, which streams through 64 MiB in each worker. It has 2 workers (1 to 4), 32 blocks of
4 KiB and 480 iterations, and is submitted at once. Boots take 30 to 90 s. Each row is one run, and times are the workload's.

Just before each replay, the same jobs ran side by side under `mpiexec` on the same cores, for 40 iterations
(`benchmarks.real_replay.time_mpi`). Those times are scaled to 480 iterations.

| jobs | policy | machine-minutes | machines launched | each job's time, s | `mpiexec` before it, s | resizes and moves |
| --- | --- | --- | --- | --- | --- | --- |
| 4, with `work_s` 0.8 and `serial_s` 0.6 | `fixed` | 42 | 4 | 436 to 578 | 429 to 552 | 0 |
| | `adaptive` | 44 | 4 | 533 to 573 | 394 to 592 | 73 |
| 3, with `work_s` 2 and no serial phase | `fixed` | 34 | 3 | 482 to 634 | 575 to 650 | 0 |
| | `adaptive` | 42 | 4 | 513 to 563 | 520 to 575, and 461 to 502 after it | 70 |
| | `adaptive`, again | 42 | 4 | 522 to 539 | 535 to 734 | 54 |
| | `adaptive`, `lend=0` | 34 | 4 | 469 to 587 | 459 to 692 | 24 |

Every answer was right, and every audit clean.

## What it shows

- **With no serial phase, `adaptive` billed 1.24 times `fixed`, in both runs.** With lending off it billed the same as `fixed`.
  In the first run each job measured a use of 1.7 of its 2 cores, and
  began to share within 20 s. Claims then rose to between 1.9 and 2.5. Three claims of 2 do not fit in 98% of six cores, so a fourth machine was
  launched, and it stayed to the end. No job went back to whole cores, though its claim had passed its fixed size.
- **With a serial phase, it billed 1.05 times `fixed`,** which is within the noise. The jobs claimed about 1.9 cores each for nearly all of their nine
  minutes, so no machine could go.
- **Lateness is not settled.** Against the median of the `mpiexec` runs before and after it, the slowest `adaptive` job took 1.10 times as
  long with no serial phase. With one, it took 1.20 times the median of the eight runs of that workload. But the slowest `fixed` jobs
  took 1.10 and 1.21 times as long, and identical `mpiexec` runs differed by up to half.

## Limits

All machines shared one memory bus, with each other and with other work (load average 11 to 26 on 32 cores). At speed 4 the system's own
overheads count four times. One machine is a large step in so small a pool. The streamed buffer is not part of the job's state, so the policy did not know
that these jobs were memory-bound, as it would of a solver with large arrays.

## Again, on separate machines

Three such jobs of 6 workers, 72 blocks and 300 iterations of `work_s` 6 ran at real speed, on four VMs of 6 cores (4e5ef23). By then the allocator launched no machine for a sliver of a claim.
Each policy ran once, with every answer right and a clean audit. No MPI was run.

| policy | machine-minutes | each job's time, s |
| --- | --- | --- |
| `fixed` | 24 | 290, 315, 586 |
| `adaptive` | 24 | 377, 358, 365 |

The bills were equal. One VM was twice as slow as the others, and sharing spread it over all three jobs. So they took 0.90 to 0.95 of the mean fixed-size time, but **1.14 to 1.20 of the median.**
