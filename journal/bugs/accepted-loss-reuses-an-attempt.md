# After `--accept-loss`, a job that had ended and been resumed reused an attempt's number

Status: fixed

**Found by** an independent tester (a model). With no shared folder, 25 inputs that the lost attempt had removed were not put back, and the job completed with 125 of 150.

**Cause.** The job was listed as it had ended. Only suspended jobs skipped numbers, so its next attempt took the lost one's notices for its own.

**Fix.** A rebuild of the catalogue notes the last attempt that has marked its start in the store (`Entry.last_attempt`), and every job that is loaded from there goes on beyond it. That also holds after a second loss.

**Test.** `test_a_job_that_had_ended_and_was_resumed_before_the_loss_repeats_no_attempts_number` in `tests/control/test_lost_catalogue.py`.

**Cost.** It was not measured, beyond any figures above.
