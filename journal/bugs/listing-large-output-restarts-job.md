# After a move or resume, listing a folder that held over 16 MiB of a block's output started the job again

Status: fixed

**Found by** an independent tester (a model). Keeping the last three snapshots by `glob` was enough. It was new in 0.5.0.

**Cause.** A block took along only the newest 16 MiB of the files that it was not using. Python's listing of their folder counted as
a loss. Compiled code and programs silently did not find them, and one that the job removed was still fetched.

**Fix.** [A block takes all its files](../files-in-checkpoints.md). Beyond 16 MiB in one move or restore, they go from disk to disk.

**Cost.** A move or a restore takes as long as the block's files need, and the new worker stores them again. Its disk must hold them.

**Test.** `test_a_block_takes_all_its_output_along`, in `tests/data/test_travelling_files.py`.
