# A program that ended its own helpers was rolled back

Status: fixed

**Found by** an independent tester (a model), who compared shell scripts before and after the fix of [kill-under-a-script-is-not-rolled-back](kill-under-a-script-is-not-rolled-back.md). No release had it.

**How it shows.** A job with no fault was rolled back with "rank 0 was killed by SIGKILL": five times in 25 uses of `timeout -s KILL` on a script that forks, and whenever a helper reached its `ulimit -t`.
A kill of a process group whose leader had ended also counted as one from outside.

**Cause.** That fix takes every kill that the tracer cannot explain for one from outside. The tracer listed a group's members when the call began, and so missed those that were being born.
It found a group by its leader. And the kernel's kill at a hard limit comes with no call.

**Fix.** A new process is a receiver of the calls that are under way, and of its parent's signals that are pending for it too. In a namespace, a group is known by its id there.
Once a rank has set a limit on processor time, the tracer compares each killed process's time with its limit before it reaps it. That costs such ranks one more call of the tracer's at each stop.

**Tests.** `tests/snapshot/test_own_kills.py`.
