# Under MPICH, a long one-sided transfer of records silently lost its end

Status: fixed

**Found by** a developer (a model), while trying [padded pairs](open-mpi-accumulates-pairs-wrongly.md) under both MPIs.

**How it showed.** An `MPI_Put` or `MPI_Get` of over 100 KiB of records, such as a `double` and an `int`, delivered only its first part, and the job went on. So did `MPI_Get_accumulate` of pairs, from 1,400 of them in a rank's own window.
Of 250 transfers of drawn records, 69 were wrong. Under `mpiexec` on one host 3 were.

**Cause.** MPICH 5.0.2 unpacks such a transfer in pieces of 100 KiB, or of one cell of its queue to itself. If a piece ends within a number, it drops the rest, and only a call with a request reports an error.
MPICH's commit 4ccb85cc17 mends that, but is in no release yet.

**Fix.** If the receiving datatype has anything but one kind of number of up to 16 bytes, and the transfer is long enough, the library replaces it with one of the same bytes. All 250 are right.

`MPIR_CVAR_CH4_IOV_DENSITY_MIN=0` cures `MPI_Put` and `MPI_Get` too, but makes one remote read of each run of every strided transfer. `MPI_Get_elements` could tell which pieces split a number, but crashed on a drawn record.

**Cost.** With a fence, a put of 100,000 such records takes 7.0 to 8.2 ms, and 34 to 39 ms if they are strided. It took 5.6 to 6.4 and 5.8 to 11 ms to deliver a twelfth of them.
As many strided doubles take 2.8 to 3.6 ms against 2.5 to 3.4, and one double 38 to 63 µs against 32 to 36 (three runs each, on a busy host).

**Test.** `test_a_rare_call_works_under_both[long_records]` and `[padded_pairs]`, and `test_long_records_arrive_whole_through_the_standard_abi`.
