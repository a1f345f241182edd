# A resumed job could not be steered by name while the checkpoint store was down

Status: fixed

**Found by** an independent tester (a model).

**Cause.** Every job that left the archive was marked as perhaps having a later namesake in it, so its name was always looked up there.

**Fix.** The request that takes it out looks once, and marks it only if there is one.

**Test.** `test_a_resumed_job_is_steered_by_name_without_the_store_unless_it_has_a_later_namesake` in `tests/control/test_ended_jobs.py`.

**Cost.** It was not measured, beyond any figures above.
