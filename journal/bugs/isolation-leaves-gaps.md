# An isolated job sees closed files' names, and may reach what its user owns

Status: open

**Found by** an independent tester (a model). It rests on [what the manual admits](../../docs/security.md#limits). We reproduced one part: on a host without namespaces, a job learns that a file of the cluster's exists, and its size.

The manual also says that hostile code there can change such files' modes and times, and that unless the cluster runs as root, a job can read its user's keyring and private files outside that user's home.
An ordinary `open` of such a file was stopped by name, on both kinds of host. We tried neither the keyring nor any way round the tracer, so those parts have no test.

**Cause.** Landlock covers neither `stat` nor `chmod` nor `utime`, and without root a job runs as the cluster's own user.

**Proposed fix.** Let a host take isolated jobs only if it has namespaces and a separate account for them.

**Test.** Expected to fail, in `tests/known_issues/test_security.py`.
