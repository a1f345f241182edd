"""Runs users' existing scripts, in which `mpirun`, `mpiexec` and `srun` then start jobs.

The submission:
command.py      `ebbtide batch` and `ebbtide launchers`
directives.py   reads a script's `#SBATCH` lines
values.py       reads the values of Slurm's options
variables.py    Slurm's variables, for a script and for its steps
script.py       freezes the script's text, and lays it out when a task starts
tasks.py        each run of the script, and its streams
endings.py      how each batch has ended, for `--dependency` and `--wait`

The detached process that runs the script:
supervisor.py   waits for the batch's turn, and starts its tasks
running.py      runs one task, and ends it
processes.py    finds a task's processes
gate.py         the socket on which launchers ask whether they may submit, and return

The launchers:
wrappers.py     leads their names to `launcher.py`
launcher.py     what the script calls in a launcher's place
launching.py    turns its command line into an `ebbtide run`
flags.py        the table of their flags
"""
