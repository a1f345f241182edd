# The audit's `keeps-running` fails a job that has done its last iteration

Status: open

**Found by** [the first check under load](../first-check-under-load.md). A sound job waited for 40 s after its last iteration, first for a checkpoint
and then for a rollback. The cloud refused machines meanwhile, and the audit blamed the wait on that.

**Cause.** `judge_attempt` in `lab/audit/capacity.py` counts the time after the last iteration as a stall, unless a final checkpoint was offered.
It also excuses only an injector's faults, and not those in the cloud's own history.

**Test.** `tests/known_issues/test_audit.py`, on a history that is written by hand. The second cause has no test of its own.
The test's offer says that the iterations have `stopped`. Real offers do not yet, so a fix has to record that too.
