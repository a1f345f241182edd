# A script that waited only for a job's output went on after a cancel

Status: fixed

**Found by** an independent tester (a model). After `mapfile lines < <(srun solver)` and `ebbtide cancel`, the script published half a result, and ended with 0. So it did after a job that was refused.
0.6.0 stopped it, so this came with [the orderly stop](stopped-script-goes-on.md).

**Cause.** [A stopped batch holds its launchers](../how-a-batch-starts-and-stops.md), but they let go of their streams, so that filters can finish. No shell waits for a launcher in `<(...)`, or for one that writes to a named pipe in the background.
The script saw the end of the output before the launcher had learnt why its job had ended.

**Fix.** As it admits a launcher, the supervisor opens a writing end of each pipe that carries the job's output to one of the launcher's callers, and of a named pipe that the launcher prints to.
It closes them when it lets the launcher return, or after it has signalled the script. Holding every pipe would have kept `srun solver | sort` from finishing before the script's clean-up.

**Cost.** One look at the callers' descriptors for each step. That was not timed.

**Test.** `test_a_script_that_waits_only_for_a_jobs_output_does_not_go_on_after_a_cancel`.
