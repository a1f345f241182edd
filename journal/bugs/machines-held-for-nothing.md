# Machines are held for a job that gains nothing by them

Status: partly fixed

**Found by** independent testers (models). With no controller, an MPI program that spins or naps in a loop keeps its machines without limit. A job that needs more machines than the cloud gives holds those that it got, empty and billed.

**Cause.** Any processor time outside MPI passes for progress. And nothing bounds the wait for the rest of a request.

**Fix.** Machines that have stood empty for 5 minutes, for a job that the cloud refuses the rest, are given back (`scheduler/vain_waits.py`). The job keeps its part of the quota, and asks again after
5 to 30 minutes, or as soon as another job frees a core.

**Cost.** Such a job can start up to 30 minutes after the cloud has machines again.

**Still open.**

- A program that spins cannot be told from one that computes, so no fix exists for it. One that naps could be told by its share of a core. That was not built, since the same
  sign decides `stall_s`, and would fail a program that mostly waits for its files.
- A job whose ranks cannot move boots machines in vain at its first growth, since only the try shows that. Later tries back off.

**Test.** The last three tests of `tests/scheduler/test_shortage.py`; for the rest, `tests/known_issues/test_held_machines.py`.

**Also open, with no test.** Even with a controller, [a hung loop of slow polls](../waiting-on-shared-cores.md) is never called a stall, and is billed until `--max-time`.
With `--folders each` and no controller, [a replaced attempt's ranks keep their memory](replaced-attempt-keeps-its-ranks.md).
The first turns on microseconds between polls, which a busy host changes. The second shows on a cluster only as something that does not happen, however long a test waits.
