# Renames broke suspended replayed jobs, and clouds that outlived an upgrade

Status: fixed

**Found by** an independent tester (a model). A suspended `Synthetic` job of 0.3.0 or 0.4.0 failed on `resume`. After an upgrade
by `restart`, every launch failed for a missing field.

**Cause.** A job is stored with its own file, which imported modules that had since moved. A field of the cloud's messages was
renamed on the wire too.

**Fix.** The old module names resolve, and the field keeps its encoded name. Links have a new version.

**Test.** `tests/upgrade/test_stored_specs.py`.
