# A stock MPI over our own libfabric

All figures are from four cores of a busy 32-core AMD EPYC virtual machine. Between machines means TCP on loopback.

## The problem

A rank can be saved and moved only while it holds no socket and no shared memory, and while nothing in it says where the other ranks
are. A stock MPI breaks all three conditions. It also never gives up its core: with two ranks a core, MPICH took 8 ms for an allreduce
that takes 1 µs with one. So some layer has to be ours. We prototyped two.

| | our own libmpi | stock MPI, our libfabric | plain MPICH |
| --- | --- | --- | --- |
| what we must write | every MPI call, in each ABI | ordered tagged messages | |
| 8 bytes on one machine, µs | 0.78 | 0.47 | 1.30 |
| between machines, µs | 62 | 8.2 | 6.7 |
| 4 MiB between machines, GB/s | 0.8 | 7.1 | 4.9 |
| allreduce at 8 ranks a core, µs | 85 | 128 | 67,000 |
| private memory a rank, MB | 0.13 | 2.6 | 3.6 |

The first prototype's slow network came from its relays, and could have been mended. What decided was coverage. With 800 lines of C, the
second had one-sided calls, MPI-IO, datatypes, Fortran and Open MPI, all written and tested by others. We pay 2.5 MB a rank, and depend
on how MPICH uses libfabric, so its version is pinned.

mpi4py 4.1.2's suite checks that dependence. With spawning off, on three ranks that were drained, stopped and placed anew about every 0.1 s, it
ran 2,127 tests and skipped 116. Only `testGetFortranInfo` failed. Plain `mpiexec` gave the same counts.

## Against the hardware

| | floor | ours | `mpiexec` |
| --- | --- | --- | --- |
| 8 bytes on one machine, µs | a cache line: 0.08 to 0.22 | 0.36 to 0.57 | 1.0 to 1.6 |
| between machines, µs | bare encrypted TCP: 4.5 to 7.1 | 6.4 to 10 | 6.7 to 9.5 |
| allreduce of 4 ranks, µs | two rounds: about 0.5 | 1.8 to 3.4 | 0.4 to 1.2 |
| of 32 ranks on 4 cores, µs | 5 rounds of 8 switches: 60 to 100 | 146 to 161 | |

Plain MPICH wins the small allreduce, since it knows that its ranks share a node. The same knowledge makes its sums depend on the
placement, which we cannot allow.

## Start-up

We planned to carry MPICH's exchange of addresses through the coordinator. A trace showed that there is none once the provider offers a named
address table: MPICH asks seven questions, and a worker can answer all of them alone. Only Open MPI needs a fence. We then guessed that `MPI_Init`
was wholly local, which was wrong. It sends a few messages, so it returns only when the ranks are attached.

Open MPI 5 speaks only PMIx, whose server we do not want in a worker. Thirteen calls of ours stand before libpmix's, and answer from the environment. Two things were not in the prototype.
Open MPI starts and ends PMIx more than once, so the calls are counted. And `MPI_Intercomm_create` packs names with the real library, which must therefore be started too.

## What we found in the MPIs

- **MPICH names a file in `/dev/shm` after the job's name and the rank,** and sends a rank's messages to itself through it. If the file exists, it
  uses it. So two jobs without a private `/dev/shm` silently shared one, which a trace showed by chance. The library now hands it a memfd.
  With 8 cells in place of 64 that memory would be far smaller than its 1 MiB, but large messages to oneself were 27% slower, so it stays.
- **Each rank grows by 4 KiB for every other rank:** 2.3 MiB at 8 ranks, 6.3 at 1,024 and 10.4 at 2,048. The prototypes had not found where, and we suspected
  ourselves. Our own tables take about 130 bytes a rank. Sampling page faults led to MPICH's address table. Each entry is a union with UCX's 64 by 64
  pointers, 32 KiB in all, and MPICH writes a few bytes of each. No setting changes that. We could find the table in memory and map one shared copy over it, but
  that would bind us to a private layout. The cure is an MPICH built without UCX. **This is not fixed.**
- **A wrapper announces its call.** mpi4py uses `MPI_Allreduce_c` if the name exists, and found ours under Open MPI 4.1. Now only those large-count
  forms are wrapped that can fall back on the older ones. So mpi4py's `Alltoallv` and its like are not counted as collectives.
- A probe of `MPI_COMM_SELF` makes no progress in MPICH. A rank that was held at a collective's door in that way hung a peer's `MPI_Get`.
- Open MPI 4.1 hangs if `MPI_Mrecv` takes a synchronous send. That is a fault of its `cm` layer, which [we no longer use](bugs/open-mpi-sends-wrong-cells.md).

## As built for 0.6.0: a Python job's calls

A block's messages go straight to the library, and its waits keep the job's own MPI requests moving. These calls are the fastest, since C makes them:

- `Isend` and `Irecv` of an `ndarray` of numbers in C order;
- `allreduce` of one float, by `sum`, `min` or `max`.

Blocks that share a core evict each other's caches. So their worker asks the kernel for longer time slices, which Linux grants from 6.12 on. A block whose heap
grows by 4 MiB gets huge pages for it: at once from Linux 6.1 on, and otherwise gradually. Each is worth [up to a fifth](cold-caches.md) of the time of a solver that is bound by memory.

## As built for 0.6.0: what programs can use

| | |
| --- | --- |
| MPICH | A program built against any shared MPICH runs on the `mpich` package's, unless its `RPATH` names another. Fortran also needs its own MPICH's Fortran library on each machine. |
| Open MPI 4.1 and 5.0 | It must be installed on each machine, with its support for libfabric. One-sided calls work only in 4.1, and there not with `MPI_THREAD_MULTIPLE`. A send of over 64 KiB waits for its receive, as between machines under `mpiexec`. |
| Not supported | `MPI_Comm_spawn`, `MPI_Lookup_name` of another rank's name, and an MPI that does not load libfabric as a shared library. The job fails, and says why. |

Each rank is a node of its own, also for `MPI_COMM_TYPE_SHARED`. So sums have the bits of `mpiexec` with one rank on each node, at every placement.
MPI-IO's shared file pointer is a hidden file, which exists only while the program uses that pointer. It lies beside the opened file; under Open MPI,
in the working directory if that folder cannot be written.
Links need OpenSSL's `libcrypto`: the one that Python's `ssl` uses, or else `libcrypto.so.3`.

[Performance](../docs/performance.md#messages) gives its speed.
