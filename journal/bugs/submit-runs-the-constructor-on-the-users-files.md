# `submit` empties or changes the user's files

Status: fixed

**Found by** an independent tester (a model). A constructor's `open("energy.log", "w")` emptied the only copy of an earlier result. One that converted a shipped table in place gave 2000000 for 2000.

**Cause.** The first build ran in the real folder of the job's file, and the files were packed after it.

**Fix.** The build runs [in a copy](../first-build-in-a-copy.md). A path that the job spells out from `/` still means the real file, as it does for a block.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/job/test_first_build.py`.
