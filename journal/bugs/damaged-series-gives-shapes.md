# The rest of a damaged series of arrays was their shapes

Status: fixed

**Found by** an independent tester (a model), with `result --array u --iterations A:B`, printed or saved as JSON.

**Cause.** The command lists the arrays and then fetches each. It showed what was intact in whichever call met the damage first.

**Fix.** It goes on past damage, and raises one error with all the arrays that it got. So does `--save FILE.json` for a job that returns nothing.

**Test.** `test_the_rest_of_a_damaged_series_is_printed`.
