# The audit failed runs that looked sound

Status: fixed

**Found by** an independent tester (a model) and the fault campaign; the manual admitted the last two cases.

| check | who was wrong | fix | test |
| --- | --- | --- | --- |
| `on-a-core` | The worker. After a short wait, it [ran the next block without a core](../checking-shared-cores.md). | The driver interrupts the engine. | `tests/cores/test_driver.py` |
| several, after a submission id was used again | The audit, which took two jobs for one. | Histories name each job's incarnation. | `tests/live/test_saved_work.py` |
| `no-leak`, after the simulated cloud was paused | The audit. The cloud saw a machine's end only when it woke. | The cloud notes its pauses. For an end that it saw on waking, the agent's own time counts. | `tests/audit/test_evidence.py` |
| `rollback`, after a fallback from a damaged checkpoint | The audit, which knew only of injected damage. | The controller notes the damage. That excuses a fallback only where no injector ran, so that fault tests still catch sound data taken for damaged. | `tests/live/test_saved_work.py` |

Believing the agent always would have been simpler, but would pass one that hangs as it powers off. The simulated bill still runs until
the cloud wakes.
