# A job or machine that was gone was shown as sound

Status: fixed

**Found by** independent testers (models). With the checkpoint store away, a job whose machine had died was "running" on 4 workers for 60 s.
For 5 s after an outage, `machines` listed a dead machine as if nothing were amiss.

**Cause.** The views gave the recorded state. A rollback is recorded only once the store has been searched, and a machine is given up only
after its silence.

**Fix.** A broken job whose search takes over 2 s is shown as `recovering`, with the cause. A machine whose agent is not in touch says that
it may be gone. Its jobs already said that they had not reported; nothing more is known so soon.

**Test.** The last two of `tests/control/test_outages.py`.
