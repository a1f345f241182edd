# `ebbtide.run` refuses a right script that shares a compiled module with its job

Status: open

**Found by** an independent tester (a model), from [the design](../running-a-job-object.md#refusing-what-cannot-be-read). A test in `tests/job/test_failures.py` passes `unchanged` to get round it.

**How it shows.** The main block calls a compiled function that changes nothing, and the job uses the same module. The run is refused until the caller names the module in `unchanged`.

**Cause.** A compiled module's state cannot be compared, so a call that only reads looks like one that makes a setting.

**No fix was tried.** Accepting such scripts would drop real settings in silence.

**Test.** `tests/known_issues/test_remainders.py`.
