# A user's job could print any file that its worker could read

Status: fixed

**Found by** an independent tester (a model). One submission through the API, with an absolute path as `program.stdin`, printed a decoy from beside the cluster's keys.

**Cause.** The worker opened `code / stdin` outside the wall, and `pathlib` drops the left side when the right is absolute. The guard at unpacking joined the two in the same way, and so compared a path with itself.
The controller checked only `entry` and `start`. It also took a `directory` with `..`, a NUL in any path, and an empty command, which cost 9 to 50 attempts.

**Fix.** `_check_paths` holds each path of a spec to what its field says: within the job's files or absolute, with no `..` and no NUL. A stored spec never meets that check again, so the worker also opens the input
only beneath a descriptor of the job's folder, through no link (`base/beneath.py`).

The same tester showed two more requests that passed the checks field by field:

- A long `environment.contents` made a record that did not fit one write, and that ended each leader's term. The encoded whole is now measured, and refused with 413.
- A chain of `--from` added up unsaved paths until no task's order fitted its channel. The rules that the job will really have are now the ones that are checked.

**Cost.** One more encoding of the spec for each submission, and two opens for each 64 KiB of input.

**Test.** `tests/control/test_trust.py`, `tests/agent/test_names_of_a_job.py`, and `test_a_bundles_link_does_not_lead_a_worker_to_a_secret` in `tests/live/test_isolation.py`.
