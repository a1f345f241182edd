# A moved rank can take another host's file for the one that it knew

Status: open

**Found by** an independent tester (a model), from what [the manual](../../docs/limits.md#what-changes-at-a-move) admits. Both cases have been reproduced.

**How it showed.** A rank had an outside input of over 64 MiB open. It was restored where the file had other contents, but the same size and time, and read those with no warning.
A rank that first loads a library after a move gets the new host's version. Either can change the answer.

**Cause.** A large input was not hashed, to keep saves short. A checkpoint knows nothing of the libraries that a rank has yet to load.

**Fix.** Every input is hashed, a large one in the background. A save waits up to 10 s for that, once. If that is not enough, a file on the host's own disk puts the save off, since only
a hash can vouch for another host's copy. A file on a file server is the same object everywhere, so its `ctime` stands in, which no program can set.
Waiting for any hash was rejected: a terabyte that is only sampled would hold the ranks until they counted as stalled. Older images keep the rule that they were saved under.

**Cost.** Each machine reads each such input once more. With 1 GiB in the page cache, a first capture took 1.09 to 1.14 s against 0.006, and later ones no longer than before (three runs each).

**Left.** The library. Which file a program will load cannot be known before it asks, and by then its first host may be gone. Only a copy of that whole host would give the same bytes.
Comparing with what other ranks have loaded misses a library that all load late, and would refuse hosts that differ only in a security update, on which `mpiexec` runs.
Two more ways were weighed, and not built. Storing all that might be loaded means 1,676 libraries of 1.1 GiB under `/usr/lib` on the test host, and 537 of 481 MiB in the project's environment, and still misses
any other folder. A list of just their sizes took 3.8 s to make (one run), has the same gap, and could only stop a job whose hosts differ in a harmless update.

A list of only the loader's cache was tried, with a view to stopping by name. It is cheap: 696 libraries, 35 KB and 10 ms (one run). But it misses the library of the test, which lies in a folder of its own.
And each of three ordinary programs loads from it late: `libc` to start `sort`, `libssl` and `libz` for `import gzip, ssl`, and `libstdc++` for `import numpy`. One security update would fail such jobs for good,
since the old file is then gone. So it was not kept.

**Test.** The first three in `tests/snapshot/test_moves.py`.

**Why it was once closed.** Under `mpiexec` too, a late load gets whichever library is there then. One was replaced a second into a run under MPICH 5.0.2, and the program printed the new version, with status 0.
On unlike hosts, `mpiexec`'s answer likewise depends on the hosts that it is given. The comparison is not exact: a move adds one more way to meet another version. But it takes hosts that differ, which the
[limits](../../docs/limits.md#as-under-mpiexec) rule out, and a library in the job's own folder is the same everywhere. That now holds for a Python job's whole folder too.

**Open again.** An independent tester (a model) noted that a move can still change the answer in silence, and we reproduced it. The same holds for [Python's packages](unused-package-pins-a-program.md), if a program first starts Python after a move. No further fix was tried. The expected failure is in `tests/known_issues/test_other_answers.py`.

**A second opinion** kept it open. The run under MPICH replaces the library on the rank's own host. Here no host changes, and only the move brings the other version.
