# A store host that `configure` fails on is recorded, and `up` never works again

Status: fixed

**Found by** an independent tester (a model). After `ops_d` was appended to `stores.hosts`, taking it out was refused too.

**Cause.** The record was written before the stores' own check of their hosts.

**Fix.** That check comes before any write. A host that is recorded but has never become a member may be taken off.

**Test.** `tests/cluster/test_changed_settings.py`.
