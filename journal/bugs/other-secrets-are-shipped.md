# `run` ships a `.env` or a private key that lies in the directory

Status: open

**Found by** an independent tester (a model), from what [the manual](../../docs/programs.md#what-is-shipped) admits. It has been reproduced.

**How it shows.** `.env`, `server.pem` and `id_ed25519` go to the store and to each of the job's machines, where [other jobs can read them](jobs-are-not-isolated.md).

**Cause.** Only a cluster's own files and a fixed list of names, such as `.ssh`, are left out.

**No fix was tried.** Such files could be left out and named. A program that reads its `.env` would then need `--include`.

**Test.** `tests/known_issues/test_shipped_secrets.py`.
