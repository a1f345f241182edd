# Blocks shared the threads of their compiled code

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** drawn examples of thread pools, and for OpenMP by an independent tester (a model).

| how it showed | cause | fix |
| --- | --- | --- |
| A worker hung once two of its blocks had each started a `static` pool. | Their condition variables had one address, so a block woke another's threads. | Calls on such a variable are shifted to memory of the block's own. A switch waits for the threads to rest. |
| An allocated pool hung after a move. | The restore overwrote the condition variable on which the new threads waited. | Those are left as they are. |
| A static pool from the library's load hung. | One set of threads met each block's counters in turn. | The second block stops the job by name. |
| `omp_set_num_threads` reached other blocks, and was lost at a move. So were `threadprivate` variables in all threads but the first. | Nothing swapped them. | The settings are swapped with the block, and the variables as a parallel region begins. |
| `omp_set_max_active_levels` reached other blocks, and was lost at a move. | It was not among the swapped settings. | It is. |
| Thread-local variables were shared, if their library was called from the parallel regions of another. | Only a library's own regions swapped them. | Every region swaps those of all the job's libraries. |
| `random_number` in a parallel region of Fortran drew from other blocks' streams. | Each thread has a generator, seeded from a master, and `random_seed` reaches only the caller's. | Both are found as the memory that a seeding changes, and are swapped and saved. This needs GCC 10. At first a bound on the size of that memory missed it in one process in three. |

**Cost.** A library that starts threads and waits for them adds two reads of `/proc` for each of the block's threads to every switch. One with `threadprivate`
variables adds a call into Python to each parallel region.

**Tests.** `tests/ranks/test_c_pools.py` and `tests/ranks/test_openmp.py`.

**Still open.** Allocated memory that threads hold from a library's load is common to a worker's blocks
(`tests/known_issues/test_compiled_code_and_processes.py`). To swap it in place is what happened to the static pool, which hung: a thread keeps its
place in the work on its own stack. A stop at any change would refuse every pool that keeps nothing, and those are right today. A private copy of the
library for each block would work only for ctypes, and would leave threads behind at every move.

A last trial swapped in place only those held allocations that hold no pointer. It mended the expected failure, but broke two pools that are right today: one with a
`std::deque` of tasks counted as lost, and one that counts its rounds in a vector hung. It was not kept.
