# Under Open MPI, `MPI_MAXLOC` in a window aborted, or overran the heap

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** An `MPI_Accumulate` of one `MPI_DOUBLE_INT` ended in `MPI_Abort`, and one of 1,000 crashed or hung. Under `mpiexec` those are right, though calls of a few pairs are not.

**Cause.** The `pt2pt` component takes a pair's size for its extent. It also unpacks the pairs that arrive on some of its paths, and not on others.

**A fix that was replaced.** The origin made each accumulation in parts of the one form that the target got right. `MPI_SHORT_INT` has its gap in the middle and has no such form, so it failed the job by name.

**Fix.** The library tells the component that padded pairs are bytes, so they always stay packed. It then unpacks and reduces them itself, for a rank's own window too.
All 2,064 mixes of six kinds of pair, four datatypes, three calls, four operations, six lengths and both windows are right.

**Cost.** A target copies such pairs three times. That was not measured. Other datatypes pay three more questions to MPI in each accumulation.

**Test.** `test_a_rare_call_works_under_both[padded_pairs]`.
