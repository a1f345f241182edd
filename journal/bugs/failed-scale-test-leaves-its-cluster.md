# A failed test of the controller's scale left its cluster running

Status: fixed

**Found by** runs of the test suite, twice, after `test_widened_jobs_roll_back_once_when_the_leader_and_machines_die_together`.

**Cause.** After a failure or a timeout, the rig ended its stand-in machines first. `down` then waited for minutes for their jobs to save,
and the test's process was ended meanwhile. That is the likely cause: the two runs left no log, but a forced timeout showed a wait of 230 s.

**Fix.** The rig stops the controllers before it lets the stand-ins go.

**Test.** By hand: that test with `--timeout 45` now ends within seconds of its timeout.
