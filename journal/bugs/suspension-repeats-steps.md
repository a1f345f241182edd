# After a suspension, a step's writes outside the working directory happened twice

Status: fixed

**Found by** an independent tester (a model), with a memory map in a scratch folder. 0.4.0 does the same.

**Cause.** A suspension ordered an ordinary checkpoint, and the blocks ran on until it was recorded. It also settled for a periodic checkpoint
that was under way. `down`, `cancel` and a limit stopped a job at once if its last report showed no unsaved iteration, though reports trail the job.

**Fix.** The coordinator holds the next `Go` back, and saves while the blocks stand still. It holds `result` back likewise. Its report says whether
the job has run past the checkpoint, and if so the controller waits for the next. The job goes on if the suspension is called off, or after
17 s with no controller. A stop that sees nothing unsaved gives the step under way 5 s to end.

A stop that cannot wait for a step's end still goes back to the last checkpoint, as a crash does, and as the manual says.

**Two faults of the first fix,** found by an independent tester (a model). Job code that hung in the copy escaped `stall_s`; held workers are now
probed. And a job whose steps outlast `suspend_s` could never be suspended; it now stops at a checkpoint that it has run past, as before.

**Cost.** Links are version 6. A job does no work while it is being suspended, which in a store outage lasts until that is called off. Stopping
a job with long steps can take 5 s longer.

**Changed tests.** `test_a_job_iterates_on_while_its_files_wait_for_the_store` forced its checkpoint by a suspension, which it now calls off.
`test_every_request_ends_granted_queued_or_refused_with_a_reason` now waits for its cancellation. The audit's `keeps-running` leaves out the time
in which the controller was stopping the job. It first excused any held boundary, which a second reader found too loose.

**Tests.** `test_a_suspension_repeats_no_step` in `tests/data/test_files_of_all_blocks.py`, `tests/runtime/test_suspending.py`, and
`tests/control/test_saved_work.py::test_a_stop_waits_for_a_checkpoint_that_the_job_has_not_run_past`.
