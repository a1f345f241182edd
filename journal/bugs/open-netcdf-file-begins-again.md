# A netCDF file that the build left open began again at each move

Status: fixed

**Found by** a developer (a model), who tried netCDF4 on a cluster.

**How it showed.** A variable's length went back to 0, with no warning. If the constructor named the file by its rank, the job failed at once.

**Cause.** The library cannot be given other contents while the file is open, and a discarded build's file was never closed.

**Fix.** It is closed. If hooks have written it, a move or a restore starts the job again at a fixed size.

**Cost.** Such a job loses its elasticity, unless it opens the file in each step. Before, its output was split over several files.

**Test.** `test_an_open_netcdf_file_is_a_loss_once_hooks_have_written_it`, with a stand-in for the library.
