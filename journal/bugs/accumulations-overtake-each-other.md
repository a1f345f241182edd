# Under Open MPI, `MPI_Fetch_and_op` and `MPI_Get_accumulate` gave wrong results

Status: fixed

**Found by** a model, while it split [a long `MPI_Get_accumulate`](long-get-accumulate-is-refused.md) into short ones.

**How it showed.** With 200 calls on one cell in one epoch, nearly all were carried out in the wrong order, though MPI promises theirs. With 32,000 calls on different cells, about
a thousand returned another cell's value. Nothing gave a warning, and the second program is right under `mpiexec`.

**Cause.** Open MPI 4.1's `pt2pt` component, which its `mpiexec` seldom chooses, polls while it serves a fragment. The nested poll served later fragments first. Answers are matched by tags that repeat after 16,384 calls.

**Fix.** `open_mpi_windows.c` wraps that component's part in polls, so that it never nests. Ranks that an earlier release saved keep their old library, and so the fault.

**Cost.** It was not measured.

**Test.** `test_a_rare_call_works_under_both[fetch_in_order]` in `tests/fabric/test_calls.py`.
