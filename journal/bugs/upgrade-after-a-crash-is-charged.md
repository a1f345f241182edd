# The time for which an old cluster lay crashed was charged after an upgrade

Status: fixed

**Found by** an independent tester (a model). A job of 0.4.0 went from 1 to 30 machine-minutes, and was suspended at its `--max-cost`.

**Cause.** An outage is measured from the clock that the last leader recorded. Releases up to 0.4.0 recorded none, which counted as no outage.

**Fix.** The latest time in the records of jobs and machines stands in for it. Those releases wrote a job's samples about once a minute, so the
time since the last one goes uncharged.

**Test.** `test_the_outage_of_a_release_that_recorded_no_clock_is_not_charged`.
