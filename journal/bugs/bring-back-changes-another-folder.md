# `bring_back` overwrites and removes files of a folder that was not shipped

Status: fixed

**Found by** an independent tester (a model). With `ShippedFolder(".")` and `client.run(directory="case")`, it replaced `./out.txt` and removed `./mesh.txt`, with no remark.

**Cause.** Nothing compared the folder with the job's directory.

**Fix.** If they differ, no file counts as shipped, so each is kept and named. Bundles from before real paths do not record their directory, and are not checked. It adds no work on any timed path. [Syncing](../syncing.md) has since replaced `bring_back`, and keeps this rule.

**Test.** `tests/programs/test_returns.py`.
