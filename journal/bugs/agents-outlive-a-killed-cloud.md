# Agents outlived a simulated cloud that was killed as it started them

Status: fixed

**Found by** an independent check under load (a model). After a restart of the cloud, two machines ran with no `disk` folder. One agent died
with a traceback, and the other could start no job.

**Cause.** They were the killed cloud's machines, and not the new one's, which had rightly removed their disks. A helper process kills a host's agents when the host dies,
but it hears of each only some turns of the event loop after the fork. The cloud was killed in between. Hosts of one's own and Slurm's guests had the same gap.

**Fix.** Each agent gets a parent-death signal before its `exec`. The helper stays, since the kernel clears that signal if the interpreter has file capabilities.

**Test.** `tests/cloud/test_simulated.py::test_no_agent_outlives_a_cloud_that_is_killed_as_it_starts_one`.

**Cost.** It was not measured, beyond any figures above.
