# Long steps lost their machines with no controller, and a cut-off leader ended the fleet

Status: partly fixed

**Found by** independent testers (models).

**Cause.** A machine's lease was renewed when its worker read the coordinator's message, which a worker in a block does not. A leader
that blamed its own network never acted on that.

**Fix.** When its lease runs low, the agent asks the coordinator when the job last made progress. A thread in the worker would have waited
for any kernel that keeps the GIL. A leader that hears few machines for 30 s resigns if it has standbys, but only once until it hears them
again, so that machines that are really silent are still replaced.

**A first fix went too far.** To end a hung job's machines within two minutes, it ended every job's after 110 s of silence, where 0.4.0 had
allowed three times the longest earlier silence, and two tests were changed to suit. Both are restored. An agent now tells the coordinator
whether a worker that has been in one hook for 5 s uses the processor, its children included. A job that computes gets its three silences.
One that sleeps gets 110 s, unless it has come through a sleep longer than a lease, as a job that waits for a device may.

| rule | why not |
| --- | --- |
| Keep every job that computes, until `stall_s`. | An endless loop in a job with steps of a second, the usual kind, would be billed for ten minutes. |
| Allow every job that computes 210 s. | We ran this. A first step of 200 s kept its machines, and an endless loop kept them for 211 s. The two are the same until the step ends, so no rule can serve both. |
| Count every earlier sleep. | A job that slept for 50 s and then hangs would be billed for 150 s. |
| Count none. | A job whose every step waits for 200 s could never outlast a controller. |

**Still open.** A first long step looks like an endless loop. There the promised two minutes win, and the job resumes from its newest
checkpoint. In a job whose steps are all long, a hang looks like one more step. There the job wins, for three steps: a living controller
would keep those machines too, until `stall_s`, so its crash has not leaked them.

**Cost.** With three controllers, machines that all freeze at once are replaced up to 90 s later. During a long hook, each agent dials the
coordinator every 5 s.

**Test.** `tests/agent/test_machine.py`, `tests/runtime/test_stall_leaks.py`, `tests/control/test_reach.py`, and for the open parts
`tests/known_issues/test_machines.py`.
