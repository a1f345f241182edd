# After a refused `down`, an unsavable job lost its work or its limits

Status: fixed

**Found by** two independent testers (models).

**How it shows.** A restart of the controller, or a `suspend`, stopped the job at iteration 0. Left alone, it ran past `--max-time` and `--max-cost`.

**Cause.** The job stays `suspending`, long past its time for saving. Only a flag in the leader's memory held that deadline off. A request that met the shutdown set a deadline that nothing held off.
And limits were not looked at in that state.

**Fix.** A new leader judges no stop before it has heard the coordinator. The record says that a shutdown waits, in place of that deadline. The time for saving begins once the job can be saved. A limit that is reached becomes the stop's cause.

**Tests.** `test_a_refused_shutdown_leads_to_no_loss` and `test_its_limits_hold_after_a_refused_shutdown` in `tests/control/test_unsavable.py`.
