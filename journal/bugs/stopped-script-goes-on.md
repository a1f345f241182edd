# A stopped script went on with unfinished results, or had another's time limit

Status: fixed

**Found by** four independent testers (models). With a trap for `TERM`, a script whose job had been cancelled submitted its next job, and published half a result. After `kill`, a trap for `EXIT` copied home the files of the last periodic save,
and removed the folder while the job still saved. A filter behind `mpirun` died with its buffer. A leftover that trapped `TERM` kept its batch from ever ending. A batch that another had submitted got that one's `--time`,
and a script that set `EBBTIDE_RUN_OPTIONS` lost its own.

**Cause.** A stop was one SIGTERM to all processes at once, of which launchers knew nothing. A batch's settings travelled in its user's variables.

**Fix.** [A launcher neither submits nor returns without its supervisor's answer](../how-a-batch-starts-and-stops.md), which also carries the settings, and every end is one sequence. The same rule closed three cases that were only suspected:
a launcher that is killed or hung up, a supervisor that is killed, and a job that a closed pipe has cancelled.

**Cost.** When Ebbtide stops a script, a trap for `TERM` alone no longer runs. The changelog has the step. A `kill` reaches the script only after its jobs have saved; a second one reaches it at once.

**As under Slurm.** After a user's `kill`, a script whose trap for `TERM` does not exit has 30 s on its host, though it can start no job. After SIGKILL to a launcher, the script's next command can begin before the supervisor has stopped it.
A real Slurm 22.05 published half a result in both cases, in one run each.

**Tests.** `tests/cli/test_stopped_batches.py`.
