# A file above a job's folder is each machine's own

Status: open

**Found by** an independent tester (a model). A block that looks for `../table` in a hook takes its default on a host that lacks it, and the job completes. Only `run` and `result --files` name the miss, and not `wait` or `result`.
We reproduced that. Likewise an ignored input that is read by its absolute path is whatever the machine has at that moment.

**Cause.** [Only the folder and what `--include` names are shipped](../whole-folder-and-confined-build.md), and only the user's computer knows whether a missed file exists there.

**Proposed fix.** Ship the names above the folder as placeholders, so that a miss stops the job. Or have `wait` and `result` name the misses too.

**Test.** Expected to fail, in `tests/known_issues/test_other_answers.py`.

**A second opinion** kept it open. A rank of `mpiexec` also takes its default if the file is removed, but there it is the user's own file that has gone. Here the user still has it, and the job runs in a copy of the folder that lacks it.
