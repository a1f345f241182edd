# Under Open MPI, an accumulation on many scattered cells was overtaken, crashed or hung

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** After an `MPI_Accumulate` on 10,000 indexed cells, a later short one took effect first, and the job completed with a wrong answer. Two such calls between fences
could deadlock, and `MPI_Get_accumulate` with `MPI_NO_OP` on 1,100 cells crashed. Under `mpiexec` all were right.

**Cause.** Open MPI 4.1's `pt2pt` component sends a datatype's description apart if it does not fit one fragment of 8 KB, and meanwhile serves later calls.

**Fix.** Every accumulation with such a description is made [in parts](long-get-accumulate-is-refused.md) that each fit. The tester's program of drawn calls then passed 150 seeds on three ranks.

**Cost.** It was not measured.

**Test.** `test_a_rare_call_works_under_both[scattered]`.
