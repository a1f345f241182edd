# Messages used another block's static or stack memory

Status: fixed

**Found by** an independent tester (a model). `Sendrecv` on a C static, or `exchange` of a kernel's local array in a callback,
gave an answer that depended on the number of workers.

**Cause.** Blocks take turns at the addresses of statics and of the C stack. A receive, or a send with no copy, kept the address
and used it while another block ran.

**Fix.** Only memory that NumPy or Python has allocated is read or filled while its block waits (`values.stays_put`). Any other
array is copied on its block's own greenlet. The finds proposed testing addresses against the swapped regions and the stack; that
list would have had to grow with every new kind of swapped memory.

**Cost.** One more copy of each message, and of each checkpointed array, whose memory a compiled library or Numba allocated.

**Test.** `tests/job/test_foreign_memory.py`.
