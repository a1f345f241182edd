# A job that no machine can start

## The problem

We ran a cluster under a hard limit of 64 open files, at speed 20. It went wrong in three ways.

| job | what happened |
| --- | --- |
| 16 workers on one machine | The agent ran out as it started them, and powered off. The job began 7 attempts in 35 s, each on a new machine, and was told only that the cloud no longer listed its machine. |
| 64 workers, 4 to a machine | The coordinator could not dial them all. The job began 12 attempts in a row, and `status` never gave the cause. |
| orders that arrive when the agent has none left | The error rose into the link, which uvloop closed as if the network had failed. The agent went on, with the orders half carried out. A test of the first case found this one. |

The controller blamed machines each time. That never failed a job, and its pause grew by half a policy second an attempt.

## The agent

Catching the error where a task starts was not enough, since an agent at its limit also fails to read `/proc` or to dial a
controller. So it works out once how many processes it can watch, at three files each with 14 spare, and refuses a task beyond
that. Other jobs on the machine go on. An agent that fails for any other reason gives it to its tasks in one last report.

## The controller

1. **Blame the job for running out of files,** as for memory. It ends soon, but covers only this cause.
2. **Double the pause for ever.** It keeps the promise that machines never fail a job, but `wait` never returns, and the job
   still buys machines now and then.
3. **Double the pause, and then fail.** This won. A failed job keeps its work and can be resumed, so it needs no new state.

Only attempts that broke before their first iteration count, and one iteration clears the count. So a job that makes any progress
between faults is treated as before. An attempt that nothing was heard from does not count, since it may have been waiting for the
checkpoint store. The pauses are in real seconds, because a host is mended in real time, and add up to 8.5 minutes.

The first job above now names the limit from its first attempt on, and fails after 9 minutes, having bought 10 machines for 20
machine-minutes in all. Before, it had spent 16 in its first 35 s. The second starts on 4 workers at its fifth attempt, by luck:
its other machines were released during the pause. Nothing yet narrows a job on purpose to fit such a limit.

The count is recorded and the pause is not, so a new leader tries again at once, and the job still ends at twelve.
