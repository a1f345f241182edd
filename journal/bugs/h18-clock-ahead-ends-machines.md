# With the controller's clock ahead of the cloud's, machines were ended at launch

Status: fixed

**Found by** an independent tester (a model), with the clock 200 s ahead.

**Cause.** A machine's age was the controller's time less the cloud's time of launch.

**Fix.** The controller keeps [its own clock](../cluster-clock.md), and a machine's launch is held between the moment it was asked
for and the moment it was seen.

**Test.** `tests/cloud/test_leaks.py::test_a_machine_is_not_aged_by_a_cloud_whose_clock_is_behind_the_controllers`.

**Cost.** It was not measured, beyond any figures above.
