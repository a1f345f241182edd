# Small messages between ranks that share a core

With eight blocks a core, `krylov` took about twice as long as on 0.5.0's greenlets. The aim was to be no slower than those, and within 1.5 of `mpiexec`.
**Both were missed.** This entry says where the time went, and which cures were tried. [A later one](cold-caches.md) found others.

A *step* here is one block's step of CG: 18,432 cells, four `Isend`, four `Irecv`, their waits and two `allreduce`. The host is a busy AMD EPYC virtual machine, on which
one core may be twice as fast as the next. Figures from separate runs misled us twice, so the variants below took turns every 24 steps within one run.

## The roofline

Processor time of a step in µs, with eight ranks on one core, in three runs:

| the step makes | µs | adds |
| --- | --- | --- |
| no calls | 101-110 | |
| three bare `sched_yield` calls, the fewest switches that it needs | 156-165 | 55-60 |
| its halo in mpi4py | 176-187 | 11-24 to the yields |
| its halo in `Block` | 213-238 | 57-74 to the yields |
| its reductions in `Block` | 178-212 | 22-47 to the yields |
| all calls in `Block`, as they are now | 264-292 | of which the message library has 22-24 |

So **processes with free messages already cost 1.5 times the computing.** Greenlets that only switched cost 1.08. A switch itself takes 2 µs, or 5 through a futex. The rest is a cold start:
each rank has its own interpreter's objects and its own page tables, where greenlets shared one set. With 2, 4, 6, 7 and 8 processes in a ring, a step took 120, 130, 134, 140 and 160 µs, against 96 alone.
The rise after six fits Linux's six address-space tags for each core. Bytes do not matter, since a halo has about 1 KiB.

On four cores the slowest sets the pace. There a step's own time, outside the message library, was 230 to 570 µs from one minute to the next. We take that for other tenants' use of the last cache, but the VM has no counters to show it.
An `allreduce` ended 130 to 180 µs after its last rank came, in a period of 2,500, so the tree is not the trouble.

## What each change gained

Over the step without calls, on one core. Each cell has the runs in which the bare yields cost about that much, which stands for the host's state.

| | yields cost 1.35-1.45 | 1.5-1.8 |
| --- | --- | --- |
| before | 3.11 | 4.29 |
| no clocks in each call | 2.58 | 3.26 |
| and an array's address in place of `byte_bounds`, which takes 2.1 µs | 2.65 | 3.28 |
| and no wrapper round calls, a set for open receives, and a counter read from memory | 2.38, 2.39 | 2.90, 3.33 |

Each call had read the thread's processor clock twice, at 0.45 µs, and called the message library twice through `ctypes`. Now only a phase reads them, and it takes off the library's waits and copies.
The price is that the Python of a call, with any copy that it makes, counts as the job's own work, as it already did on the critical-path clock. The second change showed no gain by itself.

## What failed

| idea | outcome |
| --- | --- |
| Yield only if another rank of the worker has a record to read | Switches fell from 46-200 a step to 4-25, and on the loaded host it looked a quarter faster. On 8 cores with no other work an iteration took 3.14, 3.31 and 3.10 s, against 3.18, 3.10 and 3.00 without. The wasted switches are on cores that wait anyway. We removed its 19 lines of C. |
| Run ranks back and forth, so that the warmest goes first | 144 µs against 160, in a model with no messages. It needs ranks to hand the core to each other, and was not built. |
| Huge pages for the heap, by `glibc.malloc.hugetlb` and `PYTHONMALLOC=malloc` | No gain that two runs could show. |
| Pin each worker's own threads to its ranks' core | See below. |

Not tried: `Block`'s short calls in C. By the first table that could save at most a third of a step, and the C has no room for it. A single copy for large messages was not tried either: two copies through the ring ran
at 38 GB/s in a ping-pong of 4 MiB, against 11 for MPICH's one. That buffer stays in the cache, so it does not clear the ring of `transpose`'s loss.

## One rank a core

A program that reduces every 30 µs and rewrites 64 MiB a rank loses whatever any of its cores loses. We summed its pauses of over 1 ms, on four cores that also ran the controller:

| cause | ms lost | with workers pinned |
| --- | --- | --- |
| each second; the controller alone used 14 ms of it | 11-24 | 10-24 |
| getting buffers ready, before the first checkpoint | 170 | 180 |
| the first checkpoint | 462 | 516 |
| the second, with what preceded it | 282 and 357 | 319 |

That is one run each, so pinning is unproved, and was left out. The hold itself is only 41 to 55 ms. The rest is the workers' background work, and a tightly coupled job pays for each core's share unless all do it at once.
So checkpoints cost such a job more than the 2% of a core that spaces them.

Quantum ESPRESSO had once taken 23 s against `mpiexec`'s 11. With a core for each rank it took 0.97 to 1.10 times as long, with no change to the library. One run each on the busy host gave 0.93 for LAMMPS,
1.12 for miniAMR, 0.73 for CoMD, 0.98 for MrBayes and **3.14** for CloverLeaf. In a repeat of the last, strangers kept a rank queued for two thirds of its time, so it still needs a quiet run.

## Beside 0.5.0

[A later entry](cold-caches.md#whole-jobs) has the new runtime's figures of that time. These are 0.5.0's, from runs that alternated with them, as an iteration's time over `mpiexec`'s.
Fewer other solvers ran on the machine meanwhile, which favours them.

| solver | 1 block a core | 8 blocks |
| --- | --- | --- |
| `krylov` | 1.12-1.25 | 2.53-2.63, or 1.5-2.1 s against 3.0-3.2 now |
| `transpose` | 0.90-1.07 | 1.02-1.10 |
| `stencil` | 0.87-1.01 | 0.76-1.02 |
| `sweep` | 0.92-0.99 | 1.12-1.32 |

It started in 0.7 to 1.9 s, and ended in 0.1 to 1.4. The new runtime is slower in the median of all but one cell. `sweep` sends almost nothing, so its loss is not in messages. The likely cause is the first checkpoint,
which now stores whole ranks and falls within these short runs. Runs of two minutes would tell, and have not been made.
