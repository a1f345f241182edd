# A job or machine that was gone was shown as sound

Status: fixed

**Found by** independent testers (models). With the checkpoint store away, a job whose machine had died was "running" on 4 workers for 60 s.
For 5 s after an outage, `machines` listed a dead machine as if nothing were amiss.

**Cause.** The views gave the recorded state. A rollback is recorded only once the store has been searched, and a machine is given up only
after its silence.

**Fix.** A broken job whose search takes over 2 s is shown as `recovering`, with the cause. A machine whose agent is not in touch says that
it may be gone. Its jobs already said that they had not reported; nothing more is known so soon.

**A gap in that fix,** found by a check under load. The 2 s began again under each new leader, so a job that had been dead for a minute was "running" after each takeover.
An inherited attempt that is broken, and has not reported, now shows as `recovering` at once. A job also stays so between the end of the search and its rollback.

**Tests.** Those of `tests/control/test_outages.py` whose names have `is_not_shown`.

**Cost.** It was not measured, beyond any figures above.
