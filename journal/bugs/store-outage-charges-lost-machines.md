# A job that waited for the store was charged for machines that were gone

Status: fixed

**Found by** an independent tester (a model)

**Cause.** A broken attempt keeps its tasks until the store has been searched, and their meter ran on. `(spare)` went below 0, and `--max-cost`
suspended the job.

**Fix.** The meter stops once the search has taken 2 s. Any machines that survive count as spare meanwhile.

**Test.** `tests/control/test_saved_work.py::test_a_broken_job_that_waits_for_the_store_uses_up_no_limit`.
