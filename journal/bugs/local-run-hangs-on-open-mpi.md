# `ebbtide.run` hung if mpi4py loaded Open MPI

Status: fixed

**Found by** a developer (a model), in an environment that lacked the `mpich` package's library.

**Cause.** Open MPI 4 waits at a fence in `MPI_Init`. Only a cluster's workers answered it.

**Fix.** `LocalRanks` passes the fence once every rank has come to it.

**Cost.** It was not measured.

**Test.** `test_a_python_job_runs_locally_though_mpi4py_loads_open_mpi`.
