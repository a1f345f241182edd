# Public programs across hosts

**Problem.** Our own test programs have only the habits that we thought of, and on one host no link has any delay.

## The harness

`python -m benchmarks.programs` runs a real cluster on four network namespaces, which share a file system and a clock. Each job is shrunk from four workers to two, suspended
and resumed, loses a worker, is grown, is drained from a machine, and loses a machine. Each rank's standard output and every file are then compared with those under `mpiexec`.

| choice | why |
| --- | --- |
| A cable in user space, between two TAP devices, adds 0.5 ms to a round trip. | The kernel had no `netem`. Each cable took 3 to 7% of a core. |
| A pattern for each program strikes out its timings. | Leaving out whatever differs between two runs would also hide a whole file for one date in it. |
| The suspension comes before the kills. | Checkpoints of large ranks are spaced far apart, so a kill would mostly have gone back to the start. |
| Each act waits until it is seen to have happened. | A job that ends too soon is reported as not tried. |

## Results

All ten were right, and the audit of their history found no promise broken. These are single runs on four cores of a busy host. The times do not compare: `mpiexec` had
shared memory and no faults, and LULESH's eight ranks spun on four cores.

| program | built with | outputs and files | `mpiexec`, s | job, s |
| --- | --- | --- | --- | --- |
| Debian's LAMMPS, with its deck on standard input | Open MPI 4.1 | 6, of 15 MB | 22 | 71 |
| PETSc's Newton and CG, through petsc4py | conda's MPICH | 3, of 20 MB | 12 | 49 |
| mpi4py-fft, writing HDF5 | the same | 5, of 25 MB | 7 | 34 |
| Parallel HDF5 with compression, through h5py | the same | 5, of 27 MB | 9 | 27 |
| LULESH | Debian's MPICH | 1 | 57 | 54 |
| miniAMR | the same | 1 | 16 | 68 |
| CloverLeaf (Fortran) | the same | 16, of 59 MB | 18 | 56 |
| CoMD | Open MPI 4.1 | 2 | 22 | 43 |
| Debian's Quantum ESPRESSO (Fortran) | the same | 12, of 8 MB | 7 | 34 |
| Debian's MrBayes | the same | 11 | 21 | 54 |

**Debian 12 builds its `mb-mpi` without MPI,** as we found only later: it has no symbol of it. So MrBayes shows that ranks which never talk can be moved, and no more.

MrBayes differed at first. It draws a seed and a stamp from the clock, and a rank says that it overwrites a file if rank 0 has been quicker. That differs from rank to rank
under `mpiexec` too. Its input now sets the seed first, and the other two are struck out.

## A large job

`ballast` rewrites all its memory in each step. A reference under `mpiexec` would need as much memory again, so its steps are linear, and the right sums follow from a recurrence.
With 120 ranks of 32 MiB, between 60 and 30 workers, it was right after 100 s. The shrink took 12 s, the suspension and resumption 12, the growth 9.5 and the drain 13. Losing a worker
cost 4.4 s, and a machine 11. The processes' resident memory added up to 20 GiB at most, for 3.75 GiB of state, and the store held 4.7 GiB. So 256 MiB a rank should need about 100 GiB.

## mpi4py's own tests

On three ranks, with 77 moves, 81 checkpoints and 24 rollbacks, each of 2,127 tests ended as under `mpiexec`: 116 skipped, and eight cases of `testGetFortranInfo` failed. Spawning was off.

- In the first run 27 tests of MPI-IO failed. Rank 0 makes a temporary file and sends its name to the others, and each rank has its own `TMPDIR`, as separate nodes do. The suite now sets `TMPDIR` to the job's directory.
- The reference hung in `MPI_Dist_graph_create` with `MPIR_CVAR_NOLOCAL=1` over UCX, with nothing of ours loaded. It now runs under plain `mpiexec`.
