# The controller keeps asking a job whose ranks cannot move to resize

Status: open

**Found by** its author (a model). A job whose ranks cannot be saved declines each resize that would move one of them. The controller
asks again, in the end once a minute, and may boot machines for newcomers that are never used. The answer is not affected.

**Cause.** The controller takes each refusal for a passing one.

**Why holding the whole job still is no fix.** A job cannot be saved if any one rank is refused, but a move captures only the ranks that move. A job with a socket in
rank 0 could no longer grow, or take its other ranks off a machine that is to be reclaimed, which would lose all its unsaved work.
The controller must learn which workers have to stay.

**Test.** `tests/known_issues/test_moving_ranks.py`. It counts the resizes, and the machines have no test of their own.
