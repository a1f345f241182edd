# The unsaved output of ranks can have gaps

Status: fixed

**Effect.** Under load and faults, two reads of a running program's log lacked about 130 bytes of each rank. The gaps were marked, and the
next checkpoint filled them. Saved output was whole.

**Cause.** A worker never waits for its agent, and dropped live output for which the socket between them had no room.
That this caused the gaps under load is likely, and not proved.

**Fix.** A thread of each task sends its messages from a queue, which holds up to 4 MiB of output. Messages that renew the machine's lease or
name a coordinator go first, and are no longer dropped either. The agent's own limit of 64 KiB a second for each machine stays.

**Test.** `tests/agent/test_outbox.py`.

**Cost.** It was not measured, beyond any figures above.
