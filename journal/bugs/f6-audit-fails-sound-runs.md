# The audit failed runs that looked sound

Status: fixed

**Found by** an independent tester (a model) and the fault campaign; the manual admitted the last two cases.

| check | who was wrong | fix | test |
| --- | --- | --- | --- |
| `on-a-core` | The worker. After a short wait, it [ran the next block without a core](../checking-shared-cores.md). | The driver interrupts the engine. | `tests/cores/test_driver.py` |
| several, after a submission id was used again | The audit, which took two jobs for one. | Histories name each job's incarnation. | `tests/live/test_saved_work.py` |
| `no-leak`, after the simulated cloud was paused | The audit. The cloud saw a machine's end only when it woke. | The cloud notes its pauses. For an end that it saw on waking, the agent's own time counts. | `tests/audit/test_evidence.py` |

Believing the agent always would have been simpler, but would pass one that hangs as it powers off. The simulated bill still runs until
the cloud wakes.
