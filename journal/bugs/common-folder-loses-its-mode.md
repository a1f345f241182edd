# In private mode, a common folder lost the mode that one rank had given it

Status: fixed

**Found by** its author (a model), from a lead. Rank 1 gave a folder the mode 700. If rank 0 wrote in it, or even failed to rename it, the folder ended with 755.

**Cause.** Each of those ranks saves its own copy of the folder, and the lowest rank's counted.

**Fix.** The copy counts of the rank that has last made or renamed the folder, or set its mode.

**Cost.** One more note for each such call, which is saved with the rank. That was not timed.

**Test.** `test_a_common_folder_keeps_the_mode_that_one_rank_has_given_it` in `tests/directory/test_private_mode.py`.
