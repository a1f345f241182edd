"""Runs users' existing scripts, in which `mpirun`, `mpiexec` and `srun` then start jobs.

command.py      `ebbtide batch` and `ebbtide launchers`
directives.py   reads a script's `#SBATCH` lines
supervisor.py   the detached process that runs the script, and says how it has ended
endings.py      how each batch has ended, for `--dependency`
flags.py        the table of the launchers' flags
launcher.py     what the script calls in a launcher's place
"""
