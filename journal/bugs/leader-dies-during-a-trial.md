# A leader that dies during the trial of a mount costs a job a minute and a host

Status: fixed

**Found by** an independent tester (a model), who killed the leader just after it had taken up a machine's request. The job stood for 60 s, was rolled back with "is it mounted on its host?", and shunned a sound host. No release had this.

**Cause.** A leader removes the request when it takes it up, so its successor knew nothing of the trial.

**Fix.** A machine that has heard nothing for 10 s asks anew, and then waits the full minute.

**Cost.** A missing mount is reported after 70 s in place of 60.

**Test.** `test_a_machine_passes_though_the_leader_dies_during_its_trial`, in `tests/network/test_trial.py`.
