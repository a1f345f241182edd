# A job that an upgrade started again repeated its outside changes

Status: fixed

**Found by** an independent tester (a model). A job of 0.4.0 or 0.5.0 repeated from `setup`, as the changelog says, and completed with 185 rows of 150 in an outside file.

**Cause.** Those releases gave no notices of such changes, and a missing notice passed for no change.

**Fix.** As for [a job from a backup](restored-job-repeats-an-outside-change.md), with the span from its submission to its new start. The limits that are listed there hold here too.
To fail every such job first, as an untraced one is, would stop all those that write nothing outside.

**Cost.** Such a job's reads are traced from then on. That was not timed.

**Test.** `tests/directory/test_unnoted.py`, and the last test of `tests/control/test_replays.py`.
