# A warm-up wrote through a file that `once` had opened

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** After a growth, a shared log had one step's lines twice.

**Cause.** The replayed block was given the worker's values of `once`. Neither the redirection nor Landlock covers a descriptor
that is open already.

**Fix.** A value whose function opened a descriptor, or that holds a handle or anything unsavable, is hidden from the warm-up,
which makes its own and drops it afterwards.

**Cost.** Such a function runs once more in a worker that warms up.

**Test.** `test_warming_up_writes_nothing_through_what_the_blocks_share`.
