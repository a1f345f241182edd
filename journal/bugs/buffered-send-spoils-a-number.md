# A buffered send of records spoilt a number, and never ended

Status: fixed

**Found by** two independent testers (models). Under Open MPI 4.1 and 5.0, `MPI_Bsend` or `MPI_Ibsend` of over 64 KiB of `{char; double[3]}` delivered one wrong number. The job then ended as deadlocked, which pointed away from that.

**Cause.** `ob1` shortens a buffered send's first fragment to a whole number, by changing its segment's length. `mca_btl_ofi_send` sends the length that was allocated, so the receiver took the spare bytes for data. Both versions' sources show this.

**Fix.** The provider sends each of that component's fragments with the length that its segment has then, and mends its head. That covers every caller that fills less than it asked for.
The segment lies at a fixed distance before the head. If it does not point at the body there, the rank stops by name.
Packing each buffered send into bytes would have needed hooks for three calls and their persistent forms, and a further copy.

**Cost.** Two loads and a store for each fragment.

**Test.** The `buffered` cases of `tests/fabric/test_drawn_calls.py`, under both versions.
