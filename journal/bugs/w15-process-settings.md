# The floating-point mode, time zone, locale and umask did not follow their block

Status: fixed

**Found by** an independent tester (a model), starting from public reports.

**How it showed.** A library built with `-Ofast` changed NumPy's results for a worker's first block only, and until a restore. A
time zone that `setup` had set was gone after a move.

**Cause.** None of these was part of a block's context.

**Fix.** One table in `c_settings.py` is swapped and saved. The floating-point mode belongs to each greenlet, so it is set and
read round the job's code. What a library does to the mode as it loads is done for each block that loads it.

**Cost.** One C call for each block in each iteration.

**Tests.** `tests/ranks/test_process_settings.py`. Only x86-64 was tried.
