# Coupled programs, and thousands of puts under Open MPI, deadlock

Status: open

**Found by** independent testers (models). We reproduced both.

**Coupled programs.** A job deadlocks in a short collective if only some ranks call MPI through `dlsym` or the standard ABI, since only the others use [our own protocol](../short-collectives.md).
The ranks should agree on the protocol when MPI starts.

**Many puts.** Two ranks each made about 20,000 puts of 8,800 bytes under one `MPI_Win_lock_all` of Open MPI. The job was called deadlocked in 3 of 5 runs with early saves, and in 2 of 50 otherwise. `mpiexec` always passed.
The cause was not found. The figures suggest a save in the middle of the burst, so look at `serve_in_order` in `fabric/c/open_mpi_windows.c`.

**Test.** The first is expected to fail, in `tests/known_issues/test_mpi_calls.py`. The second is a race, and has no test.
