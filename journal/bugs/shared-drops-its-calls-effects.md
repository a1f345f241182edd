# `ebbtide.shared` repeats random numbers, or hangs

Status: fixed

**Found by** an independent tester (a model). Two calls of `shared(generator.random, n)` gave the same numbers, so an estimate of pi completed with 2.83.
Calls that read on in one file got the same part twice. A function that used a thread pool or OpenMP after the constructor had done so never returned.

**Cause.** A forked child made the call. Whatever the call advanced was lost with the child, which also lacked its parent's threads.

**Fix.** The rank makes the call itself. The other blocks of its machine skip theirs only if `job/effects.py` finds that it has changed nothing, and has used no code
that could hide a change. Otherwise each makes the call in turn, and equal values share one file. [The journal](../blocks-on-mpi.md#once-and-shared) has the options.

**Cost.** A function with effects, or one that uses compiled code of the user's or a package that is not listed, takes its time once for each block of a machine.

**Test.** `tests/rank/test_shared.py` compares eleven kinds of effect with plain calls, in every block.
