# A suspended worker's child programs went on computing

Status: partly fixed

**Found by** reading: the manual admitted it. They ran on a core that had been given to another job.

**Cause.** The core scheduler signalled only the worker.

**Fix.** It stops and continues the worker's descendants too. Signalling the process group would have been cheaper. But it misses a child
with a group of its own, and leaves one stopped for ever if it changes group between the two signals.

**Still open.** A daemon, whose parent has ended, is no longer below the worker and is not stopped. No fix was tried.
`tests/known_issues/test_machines.py` shows it.

**Cost.** A read of `/proc` for each thread of a worker, at each suspension.

**Test.** `tests/cores/test_table.py::test_a_workers_child_programs_are_suspended_and_continued_with_it`.
