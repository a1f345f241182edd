# Drawn datatypes and calls

## The problem

We choose other components of each MPI than its own `mpiexec` does, and those have faults of their own. Our tests tried four shapes of datatype at three lengths. Testers who drew them found three wrong answers that needed a shuffle, a record with a gap, or one count in 20,000.

## Options

| | outcome |
| --- | --- |
| More fixed shapes | They guard what was found, and nothing else. |
| Compare only with `mpiexec` | Open MPI 4.1's own was wrong in 17 of 200 one-sided draws, MPICH's failed at the sixth, and Open MPI 5's crashed at the fourth. |
| Compare only with a model | No model knows the order of a sum. |
| **Both** | Every transfer must match the model. Every line must match `mpiexec`'s, unless the model says that `mpiexec` is wrong. |

One program on mpi4py serves MPICH and both versions of Open MPI, so the model is a few lines of NumPy. Lengths are drawn around the limits at which protocols change, and often so that the last cell straddles one.

## What it showed

It found [a crash under MPICH](bugs/mpich-divides-by-zero-in-a-receive.md) that 17,500 earlier draws had missed. But its first 150 two-sided draws passed on the code with [the spoilt buffered send](bugs/buffered-send-spoils-a-number.md),
which needs three rare choices at once. So long buffered sends of records are a kind of their own. Run a drawn test on the old code before you trust it.

After the fixes, about 1,500 further two-sided draws under each MPI, and 950 one-sided ones under MPICH and Open MPI 4.1, were right.
