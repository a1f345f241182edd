# After an upgrade from 0.2.0, commands warned that ended jobs had lost data

Status: fixed

**Found by** an independent tester (a model). Ten minutes after `up`, commands said that a completed or cancelled job "has lost stored data", and named a state. Its result was intact.

**Cause.** 0.2.0 deleted an ended job's older checkpoint, but left it in the record. The scrub expected all that the record names.

**Fix.** The scrub passes over the older checkpoint if the newest has a manifest of format 1, which only 0.2.0 wrote, unless the job is suspended. The record cannot tell, since later releases have
rewritten it. A loss in a later release's job is still reported.

**Cost.** The scrub reads one manifest more for each job.

**Test.** `test_the_scrub_misses_a_jobs_older_checkpoint_unless_0_2_0_has_deleted_it`, on the stored clusters of 0.2.0 and 0.3.0.
