# A rank that is stopped amid a send holds up other senders

Status: open

**Found by** an independent tester (a model), from what [the design](../draining-ranks.md#what-failed-and-what-is-left) admits. It has been reproduced.

**How it shows.** Rank 0 stands in a signal handler while it copies a message for rank 1. Rank 2's message to rank 1 then waits too, as would a drain.

**Cause.** A machine's ranks write to one ring of the receiver's, which is read in order.

**No fix was tried.** A ring for each pair takes memory that grows with the square of the ranks. Skipping the record needs its size, which is written only after its room is reserved, and saved ranks rely on that layout.

**Test.** `tests/known_issues/test_ranks.py`.
