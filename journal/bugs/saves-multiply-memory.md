# Saves and restores multiplied a rank's memory

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** A rank of 243 MiB with a forked pool of 12 came back with 2,838 MiB. A save made 1 GiB of untouched shared memory resident, and a
restore did the same to memory that had only been read.

**Cause.** Each process's pages were saved and written apart. Reading shared memory allocates it, and the kernel's page of zeros counted as the rank's
own.

**Fix.** A shared page that equals its parent's or elder sibling's gets the same slot. A restore forks each process from the one with which it shares
most, once that has its memory. Changed pages of mapped files are stored once, but restored apart. `mincore` tells which shared pages exist. The page
of zeros is left out, from Linux 6.7 on.
The holes of files that travel in the image are left out too. Resizes of 960 ranks, which once ran out of memory, were not tried again.

**Test.** `tests/snapshot/test_memory_use.py`, and the case `untouched_memory` of `tests/snapshot/states.c`.
