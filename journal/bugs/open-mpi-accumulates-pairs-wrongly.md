# Under Open MPI, `MPI_MAXLOC` in a window aborted, or overran the heap

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** An `MPI_Accumulate` of one `MPI_DOUBLE_INT` ended in `MPI_Abort`, and one of 1,000 crashed or hung. Under `mpiexec` those are right, though calls of a few pairs are not.

**Cause.** The `pt2pt` component takes a pair's size for its extent. It is right only for a derived datatype whose pairs lie apart and arrive packed, or for a single such pair.

**Fix.** The library makes each accumulation of padded pairs in parts of that form. `MPI_SHORT_INT` has its gap in the middle, and was wrong under `mpiexec` in all eight cases tried. It fails the job by name.

**Cost.** `MPI_Get_accumulate` makes one call for each pair.

**Test.** `test_a_rare_call_works_under_both[padded_pairs]`.
