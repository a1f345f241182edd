# Running users' own scripts

**The problem.** A trial as a new user, by a model, began with what such a user has: OpenFOAM's `Allrun` and a Slurm script. Neither ran. `ebbtide run` starts its command once for each rank,
and these scripts start the ranks themselves. `Allrun` failed only after the machines had booted, and no log came back. `#SBATCH` lines were unread, and `--bind-to`, `-x` and `--oversubscribe` were refused.
A hand-made `mpirun` that called `ebbtide run` worked at once.

| Option | Verdict |
| --- | --- |
| Run the script as rank 0, and let its `mpirun` wake the other ranks | The serial parts would be saved and moved too. But a job's number of ranks is fixed, a script may launch several sizes, and idle ranks would be billed through the meshing. Reasoned only. |
| Run the script as a one-rank job that submits further jobs | A rank would need the user's token, and a rollback would submit again. Reasoned only. |
| Run the script on the user's host, with wrappers on `PATH` | Chosen. It adds nothing to the cluster, and the same wrappers serve workflow engines. The script does not survive its host. |

## Decisions

**A launcher that fails for Ebbtide's own reasons stops the script.** `Allrun` has no `set -e`: after a failed solver it reconstructs whatever is there, and exits with 0. Its author has accepted that for the solver's failures, but knows nothing
of suspensions or refused flags, and Slurm kills the whole script at a time limit. The exit status cannot tell the two apart, since a program may exit with 75 too. So the wrapper asks for the job's own status, and has the script ended unless the two agree.

**The table of flags is closed.** An unknown flag may take a value, so skipping it could even change which program runs. Flags that only place ranks are ignored, since the bits are the same at every placement.
The number of ranks is never taken from a host file or a count of cores. Unknown `#SBATCH` options are only named, since each has a line or word of its own, and nearly all describe machines, accounts or mail.

**`PATH` alone was not enough.** A typical script begins with `module load`, which puts the real `mpirun` first, and the solver would then run on the login host with no word. Shell functions win over `PATH`, so the script's copy defined them on its first line ([no longer](how-a-batch-starts-and-stops.md#finding-the-launchers)).

**The copy lies beside the script.** Slurm copies a script because users edit it for the next case, and a shell reads as it goes. But `Allrun` begins with `cd "${0%/*}"`, so a copy in a spool folder would run in the wrong place.
`sh -c '. copy' script` keeps `$0`, but makes the common test of `BASH_SOURCE` against `$0` fail, and such a script then silently does nothing.

**`srun`'s ranks get `SLURM_PROCID`.** Slurm's variables are kept from ranks, since MPI would take them for a launcher. But `srun sh -c './task $SLURM_PROCID'` would then run every task with an empty argument.

**`--mem` is not followed.** Requests to Slurm are generous, and Ebbtide reserves 2.2 times what `--memory` says, so following it would multiply the bill.

**`--array` was refused** ([no longer](sweeps-and-large-cases.md#batch-arrays)). Its members share one folder, so each would ship the others' changing output. It needs a job that can share a folder with others, or a folder for each member.

**The notice under `run`** reads the script, so it can be wrong, and only decides how early the user hears. An unindented call is refused. Any other gets a warning, and still fails by name if it happens.

## Trials

| Script | Outcome |
| --- | --- |
| OpenFOAM 2412's `Allrun-parallel` for the cavity of `pisoFoam`, unchanged, on two subdomains | It makes five launches, and moves folders between them. All 14,000 files were those of a plain run, but for the eight logs. It took 158 s against 24, in one run on a busy host: the case writes thousands of tiny files, which each launch journals, ships or syncs. |
| A Slurm script for LAMMPS on Open MPI, which resets `PATH` and calls `mpirun` with five flags, and `srun` with its input redirected | Both dumps had the bits of a plain run. It took 6.6 s. |
| Snakemake, with the wrappers on `PATH` and three steps at once | All were right, with a shadow folder each and in one folder. Nextflow was not tried. |

One run of the first was spoilt by an upgrade of the checkout under it. Its launcher failed after the job had completed, and the script was stopped, where it would have gone on without that job's files.

## As built for 0.6.0: the launchers' flags

| | `mpirun`, `mpiexec` | `srun` |
| --- | --- | --- |
| Followed | `-n`, `-np`, `-ppn`, `-npernode`, `-x`, `-genv`, `-env`, `-wdir`, `--mca` | `-n`, `-N`, `--ntasks-per-node`, `-c`, `-J`, `-t`, `-D`, `--export=ALL,...` |
| Ignored, since they only place ranks or choose a network | `--bind-to`, `--map-by`, `--oversubscribe`, `--hostfile`, `-hosts`, `--mca btl` and the like | `--mpi`, `--cpu-bind`, `--distribution`, `--exclusive`, `--mem`, `-K`, `-u` and the like |
| Refused by name | Those that label or redirect streams, withhold variables, or start several programs; and any that the [table](../src/ebbtide/cli/batch/flags.py) lacks | The same |

The number of ranks decides a program's bits, so it is never guessed. Give `-n` where a real launcher would count cores, or the lines of a host file.
