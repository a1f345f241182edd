# A suspended worker's child programs went on computing

Status: partly fixed

**Found by** reading: the manual admitted it. They ran on a core that had been given to another job.

**Cause.** The core scheduler signalled only the worker.

**Fix.** It stops and continues the worker's descendants too. Signalling the process group would have been cheaper. But it misses a child
with a group of its own, and leaves one stopped for ever if it changes group between the two signals.

**Since ranks are traced,** the worker freezes every process that a rank has started, daemons too. With that freeze taken out, a busy daemon ran in 100 looks of 100.

**Still open.** On a host that forbids tracing, only the rank's process group is stopped, and a daemon has left both that and the rank's descendants. No fix was tried.
`tests/known_issues/test_machines.py` shows it.

**Test.** `tests/cores/test_daemons.py`.
