# A moved rank can take another host's file for the one that it knew

Status: open

**Found by** an independent tester (a model), from what [the manual](../../docs/limits.md#what-changes-at-a-move) admits. Both cases have been reproduced.

**How it shows.** A rank has an outside input of over 64 MiB open. It is restored where the file has other contents, but the same size and time, and reads those with no warning.
A rank that first loads a library after a move gets the new host's version. Either can change the answer.

**Cause.** A large input is not hashed, to keep saves short. A checkpoint knows nothing of the libraries that a rank has yet to load.

**No fix was tried.** Large inputs could be hashed in the background. A job could record each library's hash when any of its ranks first loads it, and refuse another.

**Test.** The first two in `tests/known_issues/test_moves.py`.
