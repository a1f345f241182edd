# A pattern shipped the cluster's keys into a job

Status: fixed

**Found by** an independent tester (a model). `--include '*'` put `.ebbtide/authority.json` and the token on every machine of the
job.

**Cause.** `Path.glob` matches hidden names, and nothing knew a cluster's directory from any other.

**Fix.** `base/cluster_files.py` recognises a cluster's directory by its contents, whatever it is called and through any link, and
a copy of `client.json` too. Patterns leave those files out, and naming one is refused. Wildcards still match hidden names, since
that is how a job ships a Zarr folder's `.zarray`.

**What failed.** The first fix went by the name `services/*/service.json`. A tester's project had such a file, and its folder was
silently left out.

**Test.** `tests/job/test_cluster_files.py`.
