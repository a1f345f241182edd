# `up` advises a restart of a cluster that still runs 0.4.0

Status: fixed

**Found by** an independent tester (a model), who left out the upgrade's step of stopping the cluster. The restart cut off the agents.

**Cause.** `up` rewrites the settings, and does not ask which release is running. The two releases' links differ in version. `up` and `restart` now compare the settings' format and the links' version first.

**Test.** `tests/cluster/test_down_and_up.py`. It gives a running cluster the older settings' format, and does not run 0.4.0 itself.
