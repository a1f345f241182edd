# A job's run time and cost fell after an outage

Status: fixed

**Found by** an independent tester (a model). After everything had been off for 17 s, `run_s` fell from 9.35 to 5.47. It came with
[the fix for charged outages](f1-outages-charged-as-use.md).

**Cause.** Status shows a job's meter up to the present, but a new leader stopped it at the last recorded clock, which can be 5 s older.

**Fix.** It stops one pulse after that clock. At first that charged 5 s of an outage, and a test was given those 5 s. So the pulse now comes
every second, and the test is as it was. Recording the clock for every answer would be exact, but would make each read a commit.

**Cost.** A job can be charged for up to 1 s of an outage in which it did not run.

**Test.** `test_what_was_shown_between_two_pulses_is_not_taken_back` in `tests/control/test_outages.py`.
