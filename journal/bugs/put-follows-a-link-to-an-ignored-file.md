# `put FOLDER` sent an ignored file that a link led to

Status: fixed

**Found by** an independent tester (a model), who tried to break [the fix for `put`'s secrets](put-sends-a-folders-secrets.md). With `private/` ignored and `conf/token -> ../private/token`, `run` held the token back, and `put JOB conf` sent it with no word.

**Cause.** `put` sends the file behind a link, and asked the ignore file only about the link's name.

**Fix.** The file must also pass by its own name, and by those of the folders above it, up to the one that the user has named. That covers `.git` and virtual environments too.

**Test.** The last test of `tests/job/test_sendable_files.py`.
