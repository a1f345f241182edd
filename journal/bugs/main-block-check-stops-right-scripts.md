# The check of a main block stopped right scripts

Status: fixed

**Found by** an independent tester (a model), before any release had [the check](main-block-reaches-no-block.md). It stopped 23 of 34 scripts that were written to provoke it. The last release runs them all.

**Cause.** It took all that the main block mentions for done, and each like name for the same thing. So it stopped at a seed that came after `run`, was `None` or served the caller's own draws,
at a function's local variable, at another key of a dict, and at a setting that was also passed as a parameter. An integer of 5,000 digits crashed it.

**Fix.** A seed counts only if the generator is still just as one of the caller's integers would leave it. That one fact covers branches that were not taken, later lines and the caller's own draws.
A name counts only if it is a global, and a dict only by the keys that the job reads. The job's code is only the methods that blocks may call. Values are compared as values, and not as text.

**Cost.** A script that seeds, draws, and then expects its job to go on with those numbers is again not told. From outside it is the same as a right one. The time was not measured.
One of the 34 still stops: its main block sets a flag for logging that the job reads, which nothing can tell from a setting that matters.

**Test.** `tests/rank/test_run.py`.
