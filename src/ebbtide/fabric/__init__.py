"""The message library under a rank's MPI, and the worker's side of it."""
