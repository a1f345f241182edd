# Long steps lost their machines with no controller, and a cut-off leader ended the fleet

Status: partly fixed

**Found by** independent testers (models).

**Cause.** A machine's lease was renewed when its worker read the coordinator's message, which a worker in a block does not. A leader
that blamed its own network never acted on that.

**Fix.** When its lease runs low, the agent asks the coordinator when the job last made progress. A thread in the worker would have waited
for any kernel that keeps the GIL. A leader that hears few machines for 30 s resigns if it has standbys, but only once until it hears them
again, so that machines that are really silent are still replaced.

**Still open.** With no controller, a silent step cannot be told from a hang, and leaked machines must end within two minutes. That promise
wins: a job loses its machines about 110 s into a silence, whatever its earlier steps took, and resumes from its newest checkpoint.

**Cost.** With three controllers, machines that all freeze at once are replaced up to 90 s later.

**Test.** `tests/agent/test_machine.py`, `tests/control/test_reach.py`, and for the open part `tests/known_issues/test_runtime.py`.
