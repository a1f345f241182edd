# A job's run time and cost fell after an outage

Status: fixed

**Found by** an independent tester (a model). After everything had been off for 17 s, `run_s` fell from 9.35 to 5.47. It came with
[the fix for charged outages](f1-outages-charged-as-use.md).

**Cause.** Status shows a job's meter up to the present, but a new leader stopped it at the last recorded clock, which can be 5 s older.

**Fix.** It stops one pulse after that clock. At first that charged 5 s of an outage, and a test was given those 5 s. So the pulse now comes
every second, and the test is as it was. Recording the clock for every answer would be exact, but would make each read a commit.

**Cost.** A job can be charged for up to 1 s of an outage in which it did not run.

**Test.** `test_what_was_shown_between_two_pulses_is_not_taken_back` in `tests/control/test_outages.py`.

**A second cause.** An independent tester (a model) once saw 59.20, 1.6 s after etcd had lost its quorum, and then 57.97 under the next leader. A leader
whose pulse cannot be committed still answers for an unchanged job, so it shows more than the one pulse that its successor allows.
It now answers without a commit only within one pulse of the clock that it last recorded. Allowing two pulses would have charged another second of each outage.
The test is `test_run_time_that_was_shown_as_the_record_store_failed_is_not_taken_back`.
