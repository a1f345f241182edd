# After `--from`, a block's first step could meet a file that another's `cache` was writing

Status: fixed

**Found by** one failure of `test_a_job_goes_on_in_the_others_files_unless_it_empties_them`. In shared mode one block read a deck that the other had just emptied. The test was at first blamed, and changed to rename its deck.

**Cause.** `setup` ends with a round among all blocks, so every `constant` and `cache` has returned before any step. A block that took a saved state, with `--from` or `state_only`, did not wait.

**Fix.** Blocks meet at a barrier once they have their states. The test is as it first was.

**Test.** `tests/data/test_files_from_another_job.py`.
