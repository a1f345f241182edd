# What `constant` set, and what the constructor drew, was lost

Status: fixed

**Found by** an independent tester (a model). A moved block factorised with the constructor's time step, and a field that was seeded from the
clock made every checkpoint useless.

**Cause.** `constant` runs once, but its effects counted as part of every build. `cache` ran before the variables were restored. Two builds in
one second agreed, and that passed for proof.

**Fix.** If `constant` changes any variable, or the constructor draws unseeded numbers before a `cache` hook, the variables are saved then, stored
with the constant, and restored before `cache` in every build (`job/ranks/constants.py`). Agreement proves nothing where the source seeds from a
clock. A factorisation from the build is tried on one right-hand side. Any value that still comes out differently is [lost](../replays.md).
A constant that `cache` overwrites through LAPACK, which a later tester found, is stored as it was.

**Cost.** Such a block keeps one more copy of those variables, and is listed twice when it is built.

**Test.** `SetByConstant`, `CachesADraw`, `SeededByTheProcess`, `FactorisesADraw` and `CacheOverwritesConstant` in `tests/ranks/habits.py`.

**What failed.** Storing every constructor's large arrays would have copied a shared table once for each block.
