# A limit in a program's first round dropped its files and output

Status: fixed

**Found by** one failure of `test_a_limit_ends_the_command_with_what_is_saved`, on a busy host.

**How it showed.** With `--max-time` of 0.1 to 0.8 s, a program that writes a file at once ended with "nothing is saved", and no output. A slow start does the same to a longer limit.

**Cause.** A job that had reported no iteration counted as having nothing to save, unless it was a program that was being cancelled. The test was at first blamed, and changed to lower the limit later.

**Fix.** A limit waits for a program's first round as a cancel does, for up to 5 s. The test is as it first was.

**Cost.** Such a program runs for a round or two beyond its limit.

**Test.** `tests/control/test_limit_at_the_start.py` and `tests/programs/test_run.py`.
