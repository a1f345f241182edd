# A fast copy that took over three minutes to store was never saved

Status: fixed

**Found by** a model, which took an excuse out of the simulation's judge: an attempt that only saves could end unsaved after three minutes.

**How it showed.** A waiting job's last holder was drained, or the job was given up. With an upload of nine minutes and a sound store, the attempt ended after three, and the copy was not saved.

**Cause.** Such an attempt had the time limit of a failed job's workers, who hold all its machines and delay the report of its error.

**Fix.** It has an hour, and the judge has no excuse for time.

**Cost.** While the store stays full or down, such an attempt holds its machine for up to an hour.

**Test.** `test_an_attempt_that_only_saves_a_copy_lasts_as_long_as_its_upload` in `tests/sim/test_copies.py`.
