# One address in 256 was taken for a pair of indices

Status: fixed

**Found by** the test suite at 4574233. `test_random_layouts_of_c_memory_are_each_blocks_own_and_move[3]` failed once, with "the memory
behind the static variable u5 of libk.so was not allocated when its block was built again".

**Cause.** Two 32-bit indices can look like an address. To skip those, `heap.candidates` dropped a word whose lower half was below 2^24, if
its neighbours' were too and one had another upper half. The kernel puts the heap at such an address in about one process in 256, and a
neighbour such as the double 2.0 did the rest. In a process that restored, the allocation was then missing. In one that saved, the memory
was left behind, and the job completed with a wrong answer. Both repeated at once when each process was started again until its heap lay there.

**Fix.** A word counts as indices only if its own variable or allocation holds several other pairs of about its size, one of them within three
words, and no allocation of the heap starts at that address.

**Test.** `tests/ranks/test_heap.py`.

**Wrong guesses.** That leftover bytes in the uncleared allocation passed for a Python object or a `FILE`, or that the walk of the heap had failed.
