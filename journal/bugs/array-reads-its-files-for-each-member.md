# An array reads its files again for each member

Status: fixed

**Found by** a model, while it fixed [an array's names](array-starts-from-its-own-member.md). If a file is edited while an array is being submitted, earlier members get the old version and later ones the new, and nothing says so.

**Cause.** `submit_array` in `client/calls.py` prepares each member just before it sends it. Members may ship different files, since `{index}` can stand in a path, so one bundle cannot serve them all.

**Fix.** `job/loading/held_files.py` copies each file when a member first needs it, and later members are built and packed from that copy. Members that ask for the same files share one list of them.
Inputs, and files beyond 256 MiB in all, are not copied, so a change to one stops the array and is named. So is a changed folder or module, if a later member needs a list of its own.

Preparing all members before sending any was rejected, since an edit can fall in that time too. Stopping at every change would refuse a directory with a growing log.

**Cost.** Up to 256 MiB in `TMPDIR` during the submission. That folder is never shipped, though `TMPDIR` may lie in the directory.

**Test.** `tests/live/test_repeats_and_arrays.py`.
