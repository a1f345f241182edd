# `--include FOLDER` drops its hidden files

Status: fixed

**Found by** an independent tester (a model). A store that lost its `.zattrs` gave 21 for 42.

**Cause.** The rule for packages was applied to named folders too, with no remark.

**Fix.** They are shipped. Those that may be secret, and those at the top of the project, stay behind and are named.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/job/test_first_build.py`.
