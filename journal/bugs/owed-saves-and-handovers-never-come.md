# Jobs ran unsaved without end, and a drain never ended

Status: fixed

**Found by** independent testers (models).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A program that waited for input was never saved, so its output never reached the pipe. | A quiet program got a boundary only for a resize or a stop. | `Boundaries.is_owed` adds a save for a notice. [The periodic save is still open](quiet-program-is-not-saved.md). Ranks that all wait in MPI are left out, so that a deadlock is not saved. | `tests/runtime/test_programs.py` |
| A drain never ended while one save followed another. | Each began before the last was recorded, and a coordinator hands over only when all are. | No save begins while a succession waits for a record. | `tests/runtime/test_handoff.py` |
| A job whose calls on a folder blocked looked healthy. | Only calls that ended were reported. | One that lasts 20 s counts as failing, so the job leaves that machine. It is not abandoned, since a late write might come from memory that has been reused. | `tests/runtime/test_store_calls.py` |
| One unreadable object of a shared pack kept new jobs from saving. | Its error passed for an outage. | The job writes a pack of its own. | `tests/store/test_mapped_files.py` |
| A key such as `reports//march.csv` in the bucket made listings fail. | An empty listing is proved by listing on, and obstore rejects a page with such a key. | That rejection shows a real listing, and the mark shows whose. | `tests/store/test_marks.py` |
| With no controller, a job that waited for the store at its end lost its machines. | It renewed leases only within a round. | It renews them for 300 s while it stores its end. | `tests/sim/test_scenarios.py` |
| A job whose libraries never fitted the store ran to its end, and lost all its work. | Its result waited for images that it does not need. | With no checkpoint and a full store, it stores only its states, files and result. | `tests/runtime/test_ending.py` |

**Cost.** A program that hangs outside MPI is now saved in its hang, so a rollback for `stall_s` goes back to there.
