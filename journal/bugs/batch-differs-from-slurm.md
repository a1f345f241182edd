# Slurm's variables, directives and defaults differed in silence

Status: fixed

**Found by** four independent testers (models), one of whom ran a real Slurm beside `batch`.

| What happened | Cause | Now |
| --- | --- | --- |
| `SLURM_JOBID`, `SLURM_STEP_ID` and others were empty, so tasks wrote one file. Every task had `SLURM_LOCALID=0`. | Three short lists. | `cli/batch/variables.py` describes one allocation to the script and its steps. |
| `--export=CASE=3,ALL` dropped all other variables, and a quoted value was cut at its comma. | Two readers, neither of Slurm's grammar. | One reader. `srun` follows any list, and by default the batch's. |
| `#SBATCH--ntasks=3`, `#PBS` and `SBATCH_ARRAY_INX` were passed over. `--comment -n5` gave five tasks. `--hold` and `--test-only` ran the script. | `argparse` read each line alone, and knew only the followed options. | A table of all of `sbatch`'s options. Each request is followed, refused or named. |
| `--array=[1-2]`, `%0`, an empty `--dependency=`, `--open-mode=a`, and an apostrophe in a here-document's `#SBATCH` line were refused. | Stricter readers than Slurm's. | They are taken. |
| Only task 0 of `srun` got the input. One task's crash killed the others, `-K` did nothing, and the status was `mpiexec`'s. | All three launchers made the same job. | A program has a `Step` if `srun` has submitted it. |
| A Snakemake rule of `mpiexec -n {threads}` took the square of its cores. | Snakemake gives six variables the cores of the whole rule. | If all six equal the number of ranks, each rank has one thread, and a remark says so. |
| `batch` failed while a standby took over. | It asked the controller with no patience. | It waits as `run` does. |

**What asking a real Slurm (22.05) taught.** Its manual would have misled us twice. Under `sbatch`, a later item of `--export` prevails, though the manual says that the user's own value does; that holds only under `srun`.
And a task's death by a signal outranks any exit status, so 200 and SIGABRT give 134. Quotes inside an item stay in the value, and a backslash in a directive escapes even within single quotes.

**What is refused or left unset, rather than guessed.** `srun --wait=60` kills tasks by the clock, which means nothing for tasks that share cores. Only a real node could tell the CPUs of `--exclusive`, or the tasks of `--ntasks-per-socket`.
Under `-K`, Slurm's status is that of whichever task it has killed, and ours that of the one that failed.

**Cost.** Each task of an `srun` whose input is an open pipe asks the store for more once a second, where only rank 0 did.

**Tests.** `tests/cli/test_like_slurm.py` gives six sets of scripts to a real Slurm and to `batch`, and compares the files. `tests/cli/test_batch.py` has the refusals, and `test_slurms_variables_mislead_no_mpi_and_a_crash_in_one_ends_the_step` both MPIs.
`tests/cli/test_cut_replies.py` has the lost reply.
