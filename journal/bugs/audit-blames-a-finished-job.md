# The audit's `keeps-running` fails a job that has done its last iteration

Status: fixed

**Found by** [the first check under load](../first-check-under-load.md). A sound job waited for 40 s after its last iteration, first for a checkpoint
and then for a rollback. The cloud refused machines meanwhile, and the audit blamed the wait on that.

**Cause.** `judge_attempt` in `lab/audit/capacity.py` counts the time after the last iteration as a stall, unless a final checkpoint was offered.
It also excuses only an injector's faults, and not those in the cloud's own history.

**Fix.** The coordinator marks the last iteration in its history. A mark on the offer would not do, since an attempt can break before it offers
anything. A fault in the cloud's history excuses the jobs on that machine, and no others.

**Test.** `tests/audit/test_stalls.py`.
