# An ordinary user's ranks lost that user's other groups

Status: fixed

**Found by** an independent tester (a model). `chgrp` to a project's group failed, and `sed -i` or `cp -p` silently gave that project's file the user's primary group.

**Cause.** Without root, a namespace can map only one group. The kernel shows the others as 65534, and refuses them in `chown`.

**Fix.** The tracer, which has those groups, corrects `stat` and `getgroups`, and makes such a `chown` itself. Plain mode would have served too, but is slower for nearly every user.

**Cost.** For such a user the tracer makes one more `stat` at each of the rank's, which stop anyway. That was not measured.

**Test.** `test_a_rank_has_all_its_users_groups` in `tests/snapshot/test_hosts.py`.
