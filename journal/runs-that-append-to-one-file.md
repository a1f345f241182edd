# Runs that append to one file

**The problem.** A Slurm script often starts its cases at once, as `srun -n 1 ./case $n &`, and each case appends a line to one table. Under `batch`, three such
cases left a table with one line, and the script went on to use it and ended with 0. Each job has its own copy of the folder, so each sync replaced the table, and
moved the others' lines to `.ebbtide-kept`.

| Option | |
| --- | --- |
| Stop whenever two runs have changed one name | Two LAMMPS runs both write `log.lammps`, and are right. |
| Stop only if the job has appended | Python's `logging` appends, so right runs with one log would fail, and Snakemake would delete their results. |
| Join two versions that begin alike | A new file begins like any other, so two `log.lammps` would be joined too. That is a guess. |
| **Replay an append as an append** | Chosen. The tracer sees `O_APPEND`, so nothing is inferred. |

**The rule.** If the job has written to a file with `O_APPEND`, and both its version and the user's still begin with what they last had in common, the sync at the job's
stop adds the job's new bytes to the end of the user's file. Any other clash is settled as before. It waits for the stop, since a rollback could not take lines out from among others'.
Lines so come job by job, and not in the order of time, which `mpiexec` does not fix either.

A shared tree's journal has one empty record for each appended file and interval, because any worker may store the checkpoint. The sync notes how much it has added, with a
checksum, before and after it writes. So a repeated fetch adds nothing, and a killed sync is finished by the next.

**A wrong guess.** At first a sync with no notes judged by contents and times whether the file here was the job's own earlier copy. That lost one of two equal lines, and would have
left stale lines after a rollback. So lines are now added only where the job's `run` has left its notes, which tell of every copy that a sync has made. After `submit`, or with another home,
the job's version takes the name and the other is kept, as before.

**Cost.** A clash fetches the job's whole file once more. The notes of a job that has appended stay for their 90 days. A job still does not see what another appends while both run.
