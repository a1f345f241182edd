# Machines are held for a job that gains nothing by them

Status: open

**Found by** independent testers (models). With no controller, an MPI program that spins or naps in a loop keeps its machines without limit. A job that needs more machines than the cloud gives holds those that it got, empty and billed.

**Cause.** Any processor time outside MPI passes for progress. And nothing bounds the wait for the rest of a request.

**Test.** `tests/known_issues/test_held_machines.py`
