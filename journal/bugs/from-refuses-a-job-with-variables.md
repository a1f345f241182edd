# `--from` refuses a job that kept more than its state

Status: open

**Found by** a reviewer (a model), in the fault campaign's history. The campaign demanded the right bits of such a job, and now demands a refusal. The old demand fails.

**Cause.** Since ranks became processes, variables are saved only within a rank's image, which holds the old code too. A new job takes only states and files.
It fails before its first step and names the variables, and the saved job is kept. `--variables new` starts them anew.

**No fix was tried.** It needs a second way to save variables, which is the code that images replaced. The campaign still demands the refusal, so that it notices a silent loss.

**Test.** `tests/known_issues/test_stores.py::test_a_job_starts_from_one_that_kept_a_count_on_self`.
