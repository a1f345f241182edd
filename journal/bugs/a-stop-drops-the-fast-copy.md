# A job that stops without saving loses its fast copy

Status: partly fixed

**Found by** reading the design of [fast copies](../fast-copies.md).

**Cause.** A copy lives in the memory of the job's machines, and a job that has stopped gives those up. It then resumes from its saved iteration, which with copies on is some minutes old. Nothing that was saved is lost.

**Fix.** When a Python job raises an error, or a job loses a worker or a machine while it is being suspended, the coordinator [has the copy saved](../fast-copies.md#saving-the-copy-of-a-job-that-stops) before it reports that.

**Left.** The copy is still lost where no coordinator can know that the job will stop: when the coordinator itself dies during a suspension, or the controller gives the job up after repeated crashes or a clash over a file.
A program that exits with an error ends with a checkpoint of its files, which replaces the copy. And a stop whose time is up, or that was asked not to save, does not wait.

**Test.** `test_a_job_that_fails_saves_its_copy_and_keeps_every_line` in `tests/faults/test_fast_copies.py`, and `tests/sim/test_copies.py`. What is left is in
`tests/known_issues/test_saved_work.py::test_a_job_that_loses_its_coordinator_while_it_is_suspended_keeps_its_copy`.
