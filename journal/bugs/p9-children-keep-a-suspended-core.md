# A suspended worker's child programs went on computing

Status: fixed

**Found by** reading: the manual admitted it. They ran on a core that had been given to another job.

**Cause.** The core scheduler signalled only the worker.

**Fix.** It stops and continues the worker's descendants too. Signalling the process group would have been cheaper. But it misses a child
with a group of its own, and leaves one stopped for ever if it changes group between the two signals.

**Since ranks are traced,** the worker freezes every process that a rank has started, daemons too. With that freeze taken out, a busy daemon ran in 100 looks of 100.

**On a host that forbids tracing,** only the rank's process group was stopped. A daemon has left both that and the rank's descendants, so it was not metered either.

| option | outcome |
| --- | --- |
| Stop the orphans of the worker's supervisor | Nothing says which rank started one, and ranks are metered, frozen and killed one by one. |
| Make the rank's first process a subreaper | Free, but a program that waits for all its children would then wait for its daemon, for ever. |
| **Give each untraced rank a parent that adopts orphans** | Chosen, as a traced rank has one. It is a fork of the worker, and took about 7 MiB of private memory for each rank, which no job is charged for. |

The daemon is now killed with its rank, as a traced one is, and no longer only with the worker. With `ptrace` denied, the test on shared cores fails without this and passes with it.

Ranks are no longer paused, and a daemon is now in its job's [control group](../cores-by-control-groups.md).

**Tests.** `tests/cores/test_groups.py` and `tests/snapshot/test_untraced.py`.
