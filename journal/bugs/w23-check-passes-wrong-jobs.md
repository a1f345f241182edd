# `check` passed wrong jobs, and blamed the wrong cause

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** independent testers (models). It passed seven of nine wrong jobs that needed no move, and one that needed only some blocks to move.

**Cause.** Both runs shared work in one process, and all blocks moved together. Every difference got the same advice.

**Fix.** In the plain run the first four blocks share nothing. A short third run moves half of the blocks. Written files go with the moved run, and
are compared. After a difference, further runs tell chance from sharing and from moves.

**Cost.** Four more compilations of each kernel, and one more process.

**Test.** The last four tests of `tests/job/test_check.py`.

**Left.** Both runs still hold all blocks in one process. State in a package that the blocks add up in any order, and read in the same iteration,
is the same in both. Only a process for each block would show it. `tests/known_issues/test_variables.py` has that case.
