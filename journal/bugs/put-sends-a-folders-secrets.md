# `put FOLDER` sent the secrets that `run` had held back

Status: fixed

**Found by** an independent tester (a model). After `ebbtide put JOB conf`, a user with whom the job was shared fetched `conf/.env`, `conf/server.key` and `conf/.ssh/id_ed25519`.

**Cause.** `put` had a walk of its own, which knew only a cluster's files.

**Fix.** It uses the walk that ships a job (`sendable_in`), with the ignore file of the job's folder. `put` sends a link's file under the link's name, so both names are searched for signs of a secret.
What stays behind is named, since a user who has edited an ignored file must learn that it did not go. A file that is named itself goes, as with `--include`.

**Cost.** Each small file of the folder is read once more, as at a submission.

**Test.** `tests/job/test_sendable_files.py`, and the last test of `tests/live/test_put.py`.
