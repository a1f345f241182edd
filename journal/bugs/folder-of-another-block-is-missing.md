# A folder that one block had made was missing on another worker

Status: fixed

**Found by** an independent tester (a model). Block 0 made `out` in `setup`, on one worker. Under `--from` on two, another block failed to write there.

**Cause.** A folder goes only with the blocks that have used it. A move or a resume at another size does the same.

**Fix.** Every move and restore also brings the names of the topmost folders. A worker makes one when Python is about to write a file in it.

**What was rejected.** Giving each folder to all blocks. One that its block later removed would come back, empty, with another.

**Test.** `test_a_folder_that_one_block_made_is_on_every_worker_of_a_job_that_starts_from_it` in `tests/data/test_files_from_another_job.py`.
