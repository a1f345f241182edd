# A kill of a rank's newest process went unseen

Status: fixed

**Found by** an independent tester (a model), by pausing the worker, and once under plain load.

**How it showed.** A helper was killed from outside just after its fork. No rollback followed, and the job completed without the helper's work.

**Cause.** The tracer judged the ends of only those processes that it had met.

**Fix.** When a parent tells of a child that the tracer never met, that child has been killed. It counts as a kill from outside, unless the rank has sent the parent SIGKILL too, as one to a group does.

**Cost.** One entry in a set for each fork.

**Test.** `test_a_kill_of_a_helper_that_the_tracer_has_yet_to_meet_is_from_outside`.
