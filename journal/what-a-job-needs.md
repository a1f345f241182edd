# What a job needs: threads, memory and its own Python

## The problem

With `OMP_NUM_THREADS=3`, a Python job's ranks got one thread. A program kept its three, pinned to one core, and its BLAS had one. Memory was only
measured, so a rank larger than a slot, or one that grew late, took its neighbours' memory. A Python job could use only the machine's own packages.

## Threads and memory

| Option | Why it lost, or won |
| --- | --- |
| Say at submission that threads share one core. | This was built first. It is honest, and gives a hybrid solver nothing. |
| Widen the ranks' affinity, and count nothing. | They would take cores that other jobs are guaranteed. |
| Let threads float on a claim above one core a worker. | Weights and pauses assume that a rank uses one core at most. A team of spinning threads also stalls whenever one of them waits for a core. |
| **A worker of several whole slots.** | The allocator already counted a share of a core for each worker, so a share of 3 needed about twenty changed lines. One number, the *width*, serves threads and memory. |

Its price is that such a job never lends cores, and so saves money only by resizing.

- **Totals are not enough for admission.** Five workers of 3 slots fit in the 16 slots of two machines, and on no two machines. Such a job would be admitted
  and keep free cores from every job behind it. So admission counts whole workers on each machine.
- **The width for memory is not known at submission,** since an empty pool has no machine to ask. Until one reports, the job asks for a slot a worker. The width is
  then worked out before each attempt, and recorded with its tasks. The first machines may so be too few, which costs one more boot.
- **A rank never sees fewer CPUs than it has threads.** OpenBLAS starts no more threads than its affinity allows, and a sum's bits depend on the number. So a
  worker that still waits for some of its cores lets its ranks run on all of the machine's.
- **Ranks with threads are executed, and not forked from the template,** whose library threads a fork would lose.
- **The command line had set `OPENBLAS_NUM_THREADS=1` for itself,** which every program then inherited as if its owner had chosen it. It now uses OpenBLAS's older
  name, `GOTO_NUM_THREADS`, which jobs do not inherit.
- **Processor time is divided by the threads,** but is never less than the first thread's. Otherwise a job on half its workers would seem as fast as at fixed size.
  Spinning still looks like work, so a job with threads shrinks only if its owner gives `min_workers`.

An OpenMP sum of sines, one rank on two cores of a busy host, in alternating runs:

| | seconds | last digits |
| --- | --- | --- |
| `mpiexec`, two threads | 18.1, 23.7, 22.9 | 020492 |
| Ebbtide, two threads | 19.6, 27.7, 22.4 | 020492 |
| Ebbtide, one thread | 37.6 | 02031 |

The host's noise is larger than the difference between the first two rows. The estimates of the fixed-size time were 18, 21 and 20 s, so they erred towards the deadline.

With two ranks on two machines, the same program kept `mpiexec`'s bits through a drain, a killed worker and a shrink. With every job given two threads, and machines
twice the slots, 200 seeds of the simulation broke no promise and overbooked no machine. That was one trial, and is not among the tests.

## Its own Python

| Option | Why it lost, or won |
| --- | --- |
| Ship the environment. | Hundreds of megabytes a job, with absolute paths inside. |
| Add the machine's Ebbtide to the other interpreter's path. | Its compiled dependencies fit only one Python, and would hide the job's own NumPy. |
| Use the submitter's interpreter unasked. | A laptop's path is on no machine, and every existing job would lose the machines' check of its arithmetic. |
| **`--python`, with the same release installed in it.** | It is one path, checked at submission and on the machine. |

A machine's fingerprint describes its own Ebbtide's libraries, and says nothing of this interpreter's. A restored rank brings the libraries that it had mapped,
but one that starts afresh would silently compute with whatever is installed by then. So a start compares the versions with the submission's, and stops by name.
A package that is first imported inside a step is compared too, if the job's source names it.
