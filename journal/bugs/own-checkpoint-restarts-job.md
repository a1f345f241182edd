# A job with compiled code started again if it shrank while a checkpoint was being written

Status: fixed

**Found by** an independent tester (a model). An earlier fix of this release had caused it.

**Cause.** `emptied_files.py` took a draft that a thread wrote to the store's folder, while a hook ran, for a file of that hook's. The moved block found it gone.

**Fix.** Only the main thread and threads that run the job's code count, and nothing in the store's folder does.

**Test.** `test_a_file_that_another_thread_writes_while_a_hook_runs_is_not_the_blocks`.
