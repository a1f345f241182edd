# A test of `--max-time` raced the job's start

Status: fixed

**Found by** one failure of `test_a_limit_ends_the_command_with_what_is_saved`, whose output was not kept.

**Cause.** A job's time includes its start, and the test gave it 3 s in which to print. On a busy host the start took over 1 s: limits of up to 1 s gave "nothing is saved" in 12 runs of 12, and 1.5 s or 2 s in none of 6.
The test itself passed 148 times there, so that this caused its one failure is likely, and not proved.

**Fix.** The test lowers the limit to 3 s once the program has printed. Its checks are unchanged.

**Test.** `tests/programs/test_run.py`.
