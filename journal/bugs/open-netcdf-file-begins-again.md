# A netCDF file that the build left open began again at each move

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** a developer (a model), who tried netCDF4 on a cluster.

**How it showed.** A variable's length went back to 0, with no warning. If the constructor named the file by its rank, the job failed at once.

**Cause.** The library cannot be given other contents while the file is open, and a discarded build's file was never closed.

**Fix.** It is closed. If hooks have written it, a move or a restore starts the job again at a fixed size.

**Cost.** Such a job loses its elasticity, unless it opens the file in each step. Before, its output was split over several files.

**Still open.** The job should move (`tests/known_issues/test_compiled_code_and_processes.py`). In a trial with netCDF4 1.7, a `Dataset` that was closed and
initialised again in mode `a` took new contents, and its old variables still worked. That has not been built in: it must also follow renames and files outside the
working directory, and each variable's ids if the library hands out others.

**Test.** `test_an_open_netcdf_file_is_a_loss_once_hooks_have_written_it`, with a stand-in for the library.
