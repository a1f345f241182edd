# The pages of the catalogue of ended jobs are not scrubbed

Status: fixed

**Effect.** The scrub does not write a page's lost second copy again. If the first is then lost too, the catalogue has to be
[rebuilt from the jobs' own records](../archive-of-ended-jobs.md), which are scrubbed.

**Cause.** A [round](../scrubbing.md) goes job by job, and the pages belong to no job.

**Fix.** Each round begins with the pages of the catalogue's present version.

**Test.** `tests/control/test_scrubbing.py`.

**Cost.** It was not measured, beyond any figures above.
