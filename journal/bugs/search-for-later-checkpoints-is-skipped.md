# Checkpoints that were made with no controller were passed over

Status: fixed

**Found by** two independent testers (models).

**How it shows.** A job's coordinator died while the leader was paused, or while no leader ran and the store then took no writes for a minute. The job began again at iteration 45, though 293 was stored.

**Cause.** A leader that woke read old reports as new, and so took its record to be current. And a search that could list the store but not write its `closed` mark was given up after 60 s.

**Fix.** A report says when it was made, and the leader dates it by the one that came most promptly. A store that refuses the mark counts as down, and is waited for. The job's log names any search that is given up.

**Tests.** `test_reports_that_waited_for_a_paused_leader_do_not_excuse_the_search` in `tests/control/test_attempts.py`, and
`test_a_store_that_takes_no_writes_costs_no_checkpoint_that_was_made_with_no_controller` in `tests/sim/test_scenarios.py`.
