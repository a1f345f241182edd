# A suspension just after a block came off the core time that the job had used

Status: fixed

**Found by** a run of the whole suite on busy cores. `test_a_suspended_replay_sleeps_its_whole_cost_on_a_core_and_is_no_stall` saw 1.09 s of use
for 1.2 s of work.

**Cause.** A worker reads the clock to end a stretch of computing, and then takes its suspensions off that stretch. The history has one
of 0.14 s, ordered 0.9 ms before such a reading, and the use was short by just that. So the signal came between the two. My first guess, that a
whole iteration's use had been clamped to zero, did not fit the history.

**Fix.** The time since the reading is left out of the suspensions.

**Test.** `tests/cores/test_table.py::test_a_suspension_just_after_a_block_has_ended_does_not_come_off_its_time`.
