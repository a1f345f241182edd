# The unsaved output of ranks can have gaps

Status: open

**Effect.** Under load and faults, two reads of a running program's log lacked about 130 bytes of each rank. The gaps were marked, and the
next checkpoint filled them. Saved output was whole.

**Cause.** A worker never waits for its agent, and drops live output for which the socket between them has no room. The test shows that.
That it caused the gaps under load is likely, and not proved. The fix is a bounded queue in the worker, which must not crowd out the
messages that renew the machine's lease.

**Test.** `tests/known_issues/test_live_log.py`.
