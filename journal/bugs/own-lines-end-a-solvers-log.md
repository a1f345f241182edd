# Ebbtide's own lines ended a solver's log, and a step could not read the batch's

Status: fixed

**Found by** an independent tester (a model). After `mpirun solver > log 2>&1`, `tail -n 1 log` gave "ebbtide: completed" in place of the energy. And `srun grep Energy *.out` failed on `slurm-N.out`.

**Cause.** A launcher printed its remarks to its own standard error. Every file that took a command's output was withheld from its job, since it may grow while it is shipped.

**Fix.** The supervisor hands each launcher a descriptor of the batch's error file. A batch's own logs are shipped as they stand, with no second reading, since they only grow.
A job's unsaved last lines are its program's, and still go to the launcher's standard error.

**Cost.** Each step ships the logs. So one of over 16 MiB is withheld as before, and a step that reads it fails by name.

**Test.** `test_a_step_can_read_the_batchs_output_and_its_own_log_has_no_line_of_ebbtides` in `tests/cli/test_batch_launchers.py`.
