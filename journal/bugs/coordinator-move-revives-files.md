# Files that a job had removed came back, if its coordinator moved just after a restore

Status: fixed

**Found by** an independent tester (a model). With no fault, the job did some work twice, and stale copies of its logs were fetched.

**Cause.** The coordinator noted only in its memory that the restored files had gone to new workers. Its successor listed them
under the old ones too, for good.

**Fix.** Nothing is noted. A file that has blocks, and that no present worker reports, is an earlier attempt's and is dropped.

**Test.** `test_a_coordinator_that_has_not_shared_out_the_restored_files_does_not_keep_them_listed`.
