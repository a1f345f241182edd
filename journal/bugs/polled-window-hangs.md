# A rank that polled its own window never saw a change

Status: open

**Found by** an independent tester (a model). One rank waited for a counter in its own window by a loop of `MPI_Win_sync`, and another added to it. Under `mpiexec` on one host that ends at once.
Under Ebbtide with MPICH it ran for ever, and was never called a stall.

**Cause.** Ranks share no memory, so another's call on a window is served only while its owner polls. MPICH's `MPI_Win_sync` makes no poll, and a loop with no poll counts as computing.

**The whole kind.** Twelve loops by which a rank can read its own window were tried. Those that end in a flush or an unlock poll. `MPI_Rget` with a wait hung too, under Open MPI as well, since its request is complete at once.

**Fix.** `MPI_Win_sync`, `MPI_Rget` and `MPI_Rget_accumulate` poll once, as a test does. So such a loop in vain is a stall too. MPICH's standard ABI has no call that only polls, so there it is an `MPI_Iprobe`.
One on `MPI_COMM_SELF` did not help, since that never asks the network. A program of that ABI which uses only sessions has no other, and still hangs, as does a loop that makes no MPI call.

**Test.** `test_a_rank_that_polls_its_own_window_sees_what_another_adds` in `tests/fabric/test_calls.py`.

**Open again.** An independent tester (a model) noted that those two loops still hang, and count as computing. We reproduced the one with no MPI call. It would take a thread that serves windows meanwhile. The expected failure is in `tests/known_issues/test_mpi_calls.py`.
