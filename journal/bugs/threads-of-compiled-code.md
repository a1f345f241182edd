# Blocks shared the threads of their compiled code

Status: partly fixed

**Found by** drawn examples of thread pools, and for OpenMP by an independent tester (a model).

| how it showed | cause | fix |
| --- | --- | --- |
| A worker hung once two of its blocks had each started a `static` pool. | Their condition variables had one address, so a block woke another's threads. | Calls on such a variable are shifted to memory of the block's own. A switch waits for the threads to rest. |
| An allocated pool hung after a move. | The restore overwrote the condition variable on which the new threads waited. | Those are left as they are. |
| A static pool from the library's load hung. | One set of threads met each block's counters in turn. | The second block stops the job by name. |
| `omp_set_num_threads` reached other blocks, and was lost at a move. So were `threadprivate` variables in all threads but the first. | Nothing swapped them. | The settings are swapped with the block, and the variables as a parallel region begins. |

**Cost.** A library that starts threads and waits for them adds two reads of `/proc` for each of the block's threads to every switch. One with `threadprivate`
variables adds a call into Python to each parallel region.

**Tests.** `tests/ranks/test_c_pools.py` and `tests/ranks/test_openmp.py`.

**Still open.** Allocated memory that threads hold from a library's load is common to a worker's blocks
(`tests/known_issues/test_compiled_code_and_processes.py`). To swap it in place is what happened to the static pool, which hung: a thread keeps its
place in the work on its own stack. A stop at any change would refuse every pool that keeps nothing, and those are right today. A private copy of the
library for each block would work only for ctypes, and would leave threads behind at every move.
