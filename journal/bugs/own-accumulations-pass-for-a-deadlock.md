# Under MPICH, many messages of a rank to itself passed for a deadlock

Status: fixed

**Found by** an independent tester (a model), with MPICH's own test `rma/manyrma3`.

**How it showed.** A histogram with over 4,000 calls of `MPI_Accumulate` on the rank's own window, in one epoch, ended with status 124.

**Cause.** MPICH serves such messages through shared memory, one in each poll. The message library saw only polls that found nothing, so it napped ever longer, and reported the rank as blocked.

**Fix.** The library maps the page that has the heads and tails of MPICH's queues. A poll counts as fruitful if they have changed. Counting the calls in hooks was rejected, since
the number of polls also depends on a message's size. If the layout changed, the library could miss work, but never imagine it.

**Cost.** It was not measured.

**Test.** `test_a_rare_call_works_under_mpich[to_itself]`.
