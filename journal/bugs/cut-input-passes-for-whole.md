# Piped input that was cut short passed for the whole

Status: partly fixed

**Found by** an independent tester (a model). After Ctrl-C on `producer | ebbtide run`, the resumed job completed on a part of its
input. After a limit, or the loss of a piece, it waited in silence. `nohup` failed, a pause in a non-blocking pipe ended it, a
full store cancelled the job, and a piece could be overwritten.

**Cause.** Input had no state between open and ended, and two readers each had their own idea of an end.

**Fix.** Input is open, ended or cut, and its pieces never change. A pipe's end counts only if no signal follows within 0.5 s. The
job fails by name once rank 0 is in a call that reads at a cut or a gap. Failing at the cut itself would stop every resumed job
that merely had an open pipe, as under `ssh`.

A wait in `select`, `poll` or `epoll` counts as a read if nothing but the input can end it. A `run` that is killed leaves a waiting shell behind, which marks the cut.
An independent tester (a model) found that this failed a busy job whose side thread listened for a command, so only a main thread now counts.

**What is left to `stall_s`.** A wait with a timeout, for other descriptors too, or in a side thread, is also how a right program looks for a key press. And a submitter whose whole host is lost looks like one that sleeps.
Neither can be failed at once without failing right jobs. Neither ever sees an end of its input, so no cut passes for the whole.

The mark of a cut is never removed, which was suspected too. By reading, that does no harm: stored pieces and a true end are given first, and no second `run` can send to the same job.
Removing it with the next piece would be worse, since a piece that is under way when `run` stops would leave the job waiting in silence.

**Test.** `tests/programs/test_streams.py`. What is left is in `tests/known_issues/test_cut_input.py`.
