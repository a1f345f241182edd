# `up` advises a restart of a cluster that still runs 0.4.0

Status: open

**Found by** an independent tester (a model), who left out the upgrade's step of stopping the cluster. The restart cut off the agents.

**Cause.** `up` rewrites the settings, and does not ask which release is running. The two releases' links differ in version. No fix was tried.

**Test.** `tests/known_issues/test_client.py`. It gives a running cluster the older settings' format, and does not run 0.4.0 itself.
