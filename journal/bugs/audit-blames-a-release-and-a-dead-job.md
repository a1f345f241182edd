# The audit blamed a sound release, and jobs whose machines had died

Status: fixed

**Found by** an independent check under load (a model), as a broken `machine-empty` in one run and `keeps-running` in another.

**Causes.** A job rolled back, which emptied a draining machine, and the same batch released it. The records were committed in that order, but the
history had all of a batch's lines about machines first. In the other run the simulated cloud was killed with its machines, and the jobs then waited for the
checkpoint store while the next cloud refused launches. No line names such a fault, so the audit took them for running jobs.

**Fixes.** The history has a planned release after its batch's lines about jobs, and `machine-empty` is unchanged. `keeps-running` counts a cloud's restart
as a fault of each machine that the cloud still had. To end an attempt at the controller's word that its tasks were lost would also have excused a wrong word.

**Tests.** `tests/control/test_attempts.py::test_the_history_shows_a_rollback_before_the_release_that_it_allows`, and the last of `tests/audit/test_stalls.py`.

**Cost.** It was not measured, beyond any figures above.
