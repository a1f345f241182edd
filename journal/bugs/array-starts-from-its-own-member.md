# An array's `--from NAME` switches to the array's own member half way

Status: fixed

**Found by** an independent tester (a model). With `--array 0-23 --from grow-1`, members 2 to 23 started from the new `grow-1`.

**Cause.** Names were looked up for each member, by which time an earlier member had taken the name. So it was with `--after`.

**Fix.** All names and patterns are looked up before the first member, and never mean a member. A repeat takes the source from the members that exist.

**Test.** `tests/live/test_repeats_and_arrays.py`.
