# Starts and ends

A program that does nothing took 2.5 s or more on a warm machine, against 0.6 under `mpirun`. The target was 1.2. Figures are for four ranks on four CPUs of a busy AMD EPYC VM, in one to three runs.

| seconds | `mpirun` | before | now |
| --- | --- | --- | --- |
| C, on MPICH | | 0.81 to 0.84 | 0.73 |
| LAMMPS, on Open MPI | 0.50 to 0.55 | 1.96 to 2.16 | 0.79 to 0.84 |
| Python, with mpi4py and NumPy | 0.37 to 0.40 | 1.37 to 1.45 | not timed again |

Of the first, 0.39 s is the client before it submits, nearly all of it imports. Forking the tasks takes 0.1, starting the ranks 0.13, the last save 0.04, and the client's return and exit 0.14.

**Open MPI slept for a second.** We expected traced lookups of libraries, but the CPUs were idle. Its component for libfabric calls `sleep(1)` as it closes, for the sake of another provider. The message library now skips that one call, by its caller's file. At first it looked that up at every `sleep(1)`, which takes the loader's lock. A library whose constructor waited for a sleeping thread then hung, so it now looks only once MPI has closed.
That gained 1.0 s for every job on Open MPI 4. Version 5 has the component inside a larger library, and was not tried.

**Each worker tried the host,** by saving and restoring an empty rank. The process that workers are forked from now does that once, which gained about 0.08 s. A refusal is not remembered, since its cause may pass.

**The client searched all of a solver's libraries** for a dozen names, which took 0.4 s for OpenFOAM. It now searches only their strings and constants. In a trial, a submission's processor time fell from 0.71 to 0.33 s.

## A template for an isolated job

Such a job's blocks each imported Python and NumPy under the tracer, since a template would run the job's code outside the wall. Sixteen blocks on two workers, from submission to end, three runs:

| an operator's | another user's, before | now |
| --- | --- | --- |
| 3.4 to 3.9 s | 9.9 to 12.2 | 3.4 to 3.9 |

| option | verdict |
| --- | --- |
| A template inside the wall | Landlock forbids the mounts that each fork must still make. |
| Filter the job's variables, and pass on the rest | One forgotten name would run the job's code as the cluster's user. |
| **Give the template none of them** | Chosen. It has the machine's Python and variables, and the job's locale. Each fork takes the job's variables afterwards. A forgotten name then only fails to take effect at the start. |

A job with its own Python, or with a variable such as `PYTHONPATH` or `LD_LIBRARY_PATH`, still starts the slow way.

## Left

A Python job still takes 3.8 s: 1.5 for its first build in the client, 0.5 for its templates, and 1.0 for the checkpoint of its final states, which has its libraries. A program's Python imports under the tracer, at 87 µs for each file that it seeks.
