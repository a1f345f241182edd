# A file that was staged in `/dev/shm` was silently absent

Status: fixed

**Found by** an independent tester (a model). The command named a restart file in `/dev/shm`. The rank did not find it, so the solver began afresh, and the job completed with no remark.

**Cause.** Each rank has a `/dev/shm` of its own. A miss above the job's directory was noted for the submitter to check, but a miss there was not.

**Fix.** It is noted in the same way, so the run names the file and ends with 74. Libraries try random names there, so a rank notes only its first 16 misses, and any of a name that its machine has.
Refusing such an argument at submission would miss a path in an input deck, and would refuse an output path that an earlier run has left.

**Cost.** One link in the job's tree for each noted miss.

**Test.** `test_a_file_that_the_user_has_staged_in_shared_memory_is_not_missed_in_silence` in `tests/programs/test_unsaved_paths.py`.
