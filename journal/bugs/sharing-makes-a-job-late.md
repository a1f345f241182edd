# `adaptive` made jobs late that `fixed` kept on time

Status: fixed

**Found by** the project's own fleets, and reproduced with real compute: an MPI program of four ranks with a reduction every millisecond, of which one rank in turn does most of the work.
It began to share cores with no slack, and lost more. It went back to whole cores, and tried again every 200 s.

**Cause.** A job shared once it had run for 30 times its start, whatever its slack, though one that cannot be widened wins no time back. It left only after 30 s of losses of
over 4 s a minute. By then its slack was gone, and whole cores could still be a boot away.

**Fix.** One rule, in `autoscale/adaptive.py`: a job shares only with the slack to leave again. To begin, that is what it would lose on cores 1.4 times slower. To stay, it is what
its measured waits would cost until a boot had passed. A job that more workers will speed up is excused, until it has once been crowded out.
[The options and their numbers.](../slack-to-leave.md) That excuse [can still make a job late](p8-jobs-end-late.md).

**Cost.** Simulated bills rose by 0 to 7%. A program now runs on whole cores for its first five minutes or more.

**Test.** `tests/autoscale/test_dear_sharing.py`, of whose 22 cases 17 failed before. An independent tester (a model) then simulated 104 drawn workloads, some with faults:
7 jobs took over 1.10 times their time under `fixed`, against 14 before, and the bill rose by 0.3%. Three of the seven had been on time before.
