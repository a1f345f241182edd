# `down` said that a job "ran out of time" when its machine was lost

Status: fixed

**Found by** an independent tester (a model)

**How it showed.** A machine fell silent just before `down`, which reported a timeout after 17 s of the 300 allowed.

**Cause.** `down` called every stop that lost iterations a timeout, and gave the job's reason from before the stop.

**Fix.** `down` reads the job's decisions. If a broken attempt ended the stop, it says "could not save", with the cause that
the controller recorded.

**Test.** `test_down_names_a_machine_that_is_lost_before_its_job_has_saved` in `tests/live/test_saved_work.py`.
