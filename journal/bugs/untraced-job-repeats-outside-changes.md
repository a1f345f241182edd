# A rollback of untraced ranks made their outside changes twice

Status: fixed

Superseded: [no job runs on such a host any longer](untraced-rank-hides-a-caught-signal.md).

**Found by** an independent tester (a model). On a host with no tracing, a job that appends to an outside file lost a machine, and completed with 213 rows for 150.

**Cause.** Only the tracer notes such changes, and the job began again from its setup all the same.

**Fix.** The job's record says that its attempt has untraced ranks. If that attempt breaks, the job fails by name. A resume runs it again, and its log says that nothing was undone.

**Cost.** An untraced job that changes no outside file needs that resume too, since nothing can tell it from one that does.

**Test.** The last test of `tests/control/test_bad_hosts.py`.
