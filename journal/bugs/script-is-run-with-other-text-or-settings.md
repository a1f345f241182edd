# A script ran with other text, other threads or another `TMPDIR`

Status: fixed

**Found by** an independent tester (a model), with a real Slurm beside `batch`. Each script ended with 0.

| What happened | Cause | Now |
| --- | --- | --- |
| `tr -d '^M'`, with a real carriage return, deleted a file's line ends. | The script was read with universal newlines. | A lone carriage return is kept, unless the first line ends in one. |
| With `#SBATCH -n2 -c2` and six variables for threads set to 2, each rank had one thread. A remark said so. | [The rule for Snakemake](batch-differs-from-slurm.md) looked only at those variables. | It yields to `--cpus-per-task`, and to a launcher's flag that passes one of them. The manual states it. |
| A script's own commands had `GOTO_NUM_THREADS=1`, which OpenBLAS prefers to `OMP_NUM_THREADS`. | `ebbtide` sets it to start faster. | A script gets it only from its user. |
| What a program wrote to `TMPDIR=$PWD/tmp` was lost, with no word, if it made that folder itself or the folder was ignored. | Only [a shipped one](job-lacks-its-users-variables.md) was kept. | One that is missing is kept too, and one that is left out, or lies elsewhere in a batch's folder, is named. |

**Cost.** None in time.

**Tests.** The last three of `tests/cli/test_batch_launchers.py`.
