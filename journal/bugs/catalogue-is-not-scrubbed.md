# The pages of the catalogue of ended jobs are not scrubbed

Status: open

**Effect.** The scrub does not write a page's lost second copy again. If the first is then lost too, the catalogue has to be
[rebuilt from the jobs' own records](../archive-of-ended-jobs.md), which are scrubbed.

**Cause.** A [round](../scrubbing.md) goes job by job, and the pages belong to no job.

**Test.** `tests/known_issues/test_scrubbing.py`. The same round does mend a job's record.
