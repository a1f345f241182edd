# Under MPICH, cancelling a long receive crashed the rank

Status: fixed

**Found by** an independent tester (a model).

**Cause.** Once a long message has matched a receive, MPICH 5.0.2 keeps the rendezvous in the request's own record, which its cancellation still reads.

**Fix.** `MPI_Cancel` first waits for the long messages that are matched, and leaves a request alone that has received its bytes. So it may
wait for their senders' next calls of MPI.

**Cost.** It was not measured.

**Test.** `test_a_rare_call_works_under_mpich[cancel]`.
