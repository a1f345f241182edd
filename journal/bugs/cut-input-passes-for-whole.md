# Piped input that was cut short passed for the whole

Status: partly fixed

**Found by** an independent tester (a model). After Ctrl-C on `producer | ebbtide run`, the resumed job completed on a part of its
input. After a limit, or the loss of a piece, it waited in silence. `nohup` failed, a pause in a non-blocking pipe ended it, a
full store cancelled the job, and a piece could be overwritten.

**Cause.** Input had no state between open and ended, and two readers each had their own idea of an end.

**Fix.** Input is open, ended or cut, and its pieces never change. A pipe's end counts only if no signal follows within 0.5 s. The
job fails by name once rank 0 is in a call that reads at a cut or a gap. Failing at the cut itself would stop every resumed job
that merely had an open pipe, as under `ssh`.

**What is left.** A rank that waits for cut input in `select` or `poll` is not seen to wait. A `run` that is killed cannot mark
the cut, and the log then only names the wait. Both are left to `stall_s`.

**Test.** `tests/programs/test_streams.py`. What is left: `tests/known_issues/test_cut_input.py`.
