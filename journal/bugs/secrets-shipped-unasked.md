# Credentials and a cluster's secrets were shipped

Status: fixed

**Found by** an independent tester (a model). `!/case/` shipped that folder's `.ssh` and `.aws`. A cluster file with its bucket's
key, `alice.token` and a checkpoint folder went with a program beside them. A URL whose password had a `/` was sent as a variable.

**Cause.** The built-in names were ordinary patterns, which any later line outranked. A cluster's files were known only by its
directory and by the suffix `.json`.

**Fix.** A built-in name goes only if a pattern spells it, also behind a link or under `--include`. Client files, cluster files
with keys, stores, shared folders and histories are known by their contents or their marks. An etcd key stays behind if a cluster
file or directory in the project names it. `.env` and `*.pem` still go, since programs read such files as input.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/programs/test_shipping.py` and `tests/job/test_cluster_files.py`.
