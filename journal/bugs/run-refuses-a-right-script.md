# `ebbtide.run` refuses a right script that shares a compiled module with its job

Status: fixed

**Found by** an independent tester (a model), from [the design](../running-a-job-object.md#refusing-what-cannot-be-read).

**How it shows.** The main block calls a compiled function that changes nothing, and the job uses the same module. The run is refused until the caller names the module in `unchanged`.

**Cause.** A compiled module's state cannot be compared, so a call that only reads looks like one that makes a setting.

**Why no comparison can mend it.** A module's static memory can be compared, but a setting may lie behind a pointer, in a heap that differs in every process. So `get_rate()` and `set_rate(2)` can leave all that is readable alike.
Accepting the first would drop the second in silence. [Forking or replaying the caller](../running-a-job-object.md) needs no comparison, but both were tried, and gave wrong answers.

**The rule.** `ebbtide.run` now [takes a class and its parameters](../run-takes-a-class.md), and gives the blocks nothing else, as `submit` does. It no longer looks at what the caller has used, so `unchanged` is gone too.

**Test.** `tests/rank/test_run.py`.
