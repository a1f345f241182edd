# A rebuilt block's uncleared allocation is sometimes not found

**Open.** Found by the test suite at 4574233: `test_random_layouts_of_c_memory_are_each_blocks_own_and_move[3]` failed once, with "the memory behind the static variable u5 of libk.so was not allocated when its block was built again". The variable points to the start of memory from `malloc` that the build does not clear.

## Likely cause

`Allocations._follow` did not find the allocation in the new build. One guess, not confirmed, is that what an earlier owner left in it passed for a Python object (`_is_pythons`). Another is that the walk of the heap failed. No fix has been tried, and the test is unchanged, so it can fail again.
