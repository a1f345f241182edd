# A deleted job's tasks broke the attempts of a new job with its id

Status: fixed

**Found by** independent testers (models). Five to thirteen attempts broke with "it has run before".

**Cause.** An agent remembers the tasks that it has run by job and number, and the new job numbered its tasks from 0.

**Fix.** Tasks are named by [the job's incarnation](w7-jobs-with-one-id.md) too.

**Test.** `test_a_deleted_jobs_id_makes_a_job_that_runs_undisturbed_and_passes_the_audit` in `tests/live/test_saved_work.py`.
