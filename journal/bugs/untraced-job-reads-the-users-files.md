# With no tracer, an absolute path silently meant another file

Status: fixed

Superseded: [no job runs on such a host any longer](untraced-rank-hides-a-caught-signal.md).

**Found by** an independent tester (a model). On a host that allows no tracing, `echo new > restart; cat /home/me/case/restart` printed `old` and completed. An ignored file, or one above the directory, was silently missing.

**Cause.** A job runs in a copy of its directory. Only the tracer leads the user's own paths into that copy, and stops a job that needs a placeholder. The manual said so, but a remark is no guard.

| option | verdict |
| --- | --- |
| Look for the directory's path in the arguments and files | A guess. A program can work the path out. |
| Close the real directory with Landlock | It gives errors that a script may ignore, and does not cover `stat`. |
| Mount the copy over the real directory | It needs namespaces, which such hosts seldom allow, and does nothing for what was not shipped. |
| Compare the real directory afterwards | It shows writes, but no stale read. |
| Run the ranks in the real directory | It is right where the machine sees that, but `put`, `result --files`, `--folders each` and the kept files would all mean something else there. |
| **Stop before any rank starts, unless the job says `--untraced`** | Chosen. The user states what nothing can check, as with `--folders each`. |

**Cost.** On such hosts every job needs the option, though most would have been right. `ebbtide.run` needs none, since it runs in the caller's own directory.

**Test.** The first test of `tests/snapshot/test_untraced.py`.
