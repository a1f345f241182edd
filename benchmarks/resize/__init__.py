"""What resizes, iterations, reductions and checkpoints cost, beside MPI. See docs/performance.md."""
