# Work that was saved with no controller was lost to a late store, or to one damaged marker

Status: fixed

**Found by** an independent tester (a model)

**Cause.** A new leader gave up its search for unrecorded checkpoints after 60 s, and began an attempt that had to wait for the same store.
A job that had finished then ran again. Markers were also the one object that was stored once.

**Fix.** The 60 s count only while the store is otherwise up, or if the job is being stopped. Markers are stored twice.

**Test.** `test_a_search_waits_for_a_store_that_is_down_unless_the_job_is_stopped` and `test_one_damaged_marker_loses_nothing`.
`test_an_attempt_outlasts_a_failing_search_but_not_for_ever` demanded the bug. It keeps its bounds, and now fails the search alone.
