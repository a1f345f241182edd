# An isolated job sees closed files' names, and may reach what its user owns

Status: partly fixed

**Found by** an independent tester (a model). It rests on [what the manual admits](../../docs/security.md#limits). We reproduced one part: on a host without namespaces, a job learns that a file of the cluster's exists, and its size.

The manual also said that hostile code there can change such files' modes and times, and that unless the cluster runs as root, a job can read its user's keyring and private files outside that user's home.
An ordinary `open` of such a file was stopped by name, on both kinds of host. We tried no way round the tracer, so that part has no test.

**Cause.** Landlock covers neither `stat` nor `chmod` nor `utime`, and without root a job runs as the cluster's own user.

**Fix of the keyring.** Its three calls reached the kernel, as their errors for void arguments showed on all three kinds of host. An isolated rank's seccomp filter now fails them with `ENOSYS`, as a kernel without keyrings does.
The tracer could have stopped the job by name, but only the filter outranks one that the rank adds. It costs no stop, and was not timed. `test_a_rank_has_no_keyring` in `tests/snapshot/test_wall.py` shows it. `/proc/keys` may still list the keys' names.

**Proposed fix for the rest.** Let a host take isolated jobs only if it has namespaces and a separate account for them.

**Test.** Expected to fail, in `tests/known_issues/test_security.py`.
