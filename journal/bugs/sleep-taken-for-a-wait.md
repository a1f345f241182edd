# A sleep at the start of a step was taken for a wait for messages

Status: fixed

**How it shows.** A job whose blocks slept for 3 s in all had its fixed-size time put at 0.6 to 1.8 s, in most runs. No answer depends on that estimate.

**Cause.** After a poll that finds nothing, the message library counts the time until the next call as waiting, if the rank used under a millisecond of processor time.
A step's last poll may be such a one, so the wait ran on into the next step. The counters showed both ranks waiting for the whole of the same steps.

**Fix.** The end of a step ends any wait. A sleep straight after a wait within a step, or in a program, may still be counted so. The estimate then errs on the low side.

**Test.** `test_time_that_a_block_sleeps_by_itself_counts_towards_its_fixed_size_time_and_uses_no_core` in `tests/launcher/test_machine.py`.

**Cost.** It was not measured, beyond any figures above.
