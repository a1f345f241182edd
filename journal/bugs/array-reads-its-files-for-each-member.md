# An array reads its files again for each member

Status: open

**Found by** a model, while it fixed [an array's names](array-starts-from-its-own-member.md). If a file is edited while an array is being submitted, earlier members get the old version and later ones the new, and nothing says so.

**Cause.** `submit_array` in `client/calls.py` prepares each member just before it sends it. Members may ship different files, since `{index}` can stand in a path, so one bundle cannot serve them all.

**Test.** `tests/known_issues/test_users_files.py`.
