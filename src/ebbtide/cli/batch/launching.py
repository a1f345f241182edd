"""Turns a launcher's command line into an `ebbtide run`."""

import importlib.metadata
import os
import shlex
import sys
from pathlib import Path
from typing import NoReturn

from ebbtide.cli import main as commands
from ebbtide.cli.batch import flags
from ebbtide.cli.batch.directives import count
from ebbtide.cli.batch.gate import Settings
from ebbtide.cli.batch.wrappers import without_wrappers
from ebbtide.job.loading.whole_folder import HELD_PREFIX
from ebbtide.job.spec import Limits

OPTIONS_VARIABLE = "EBBTIDE_RUN_OPTIONS"
WORKERS_VARIABLE = "EBBTIDE_WORKERS"  # the fixed size of each job that has more ranks than that
MISTAKE = 2
_FOR_RANKS = "SLURM_JOB_ID", "SLURM_NTASKS", "SLURM_NPROCS", "SLURM_CPUS_PER_TASK"  # no MPI takes these for a launcher


def launch(wrapper: Path, arguments: list[str], key: str, batch: Settings, errors: int | None = None) -> NoReturn:
    """`key` is the job's submission id. `errors` is a descriptor of the batch's error file, if there is a batch."""
    if errors is not None:
        sys.stderr = open(errors, "w", buffering=1, errors="backslashreplace")  # noqa: SIM115
    os.environ["PATH"] = without_wrappers(os.environ.get("PATH", os.defpath), wrapper)
    try:
        asked = flags.parse(wrapper.name, arguments)
        if asked.wants_version:
            print(f"{wrapper.name} (Ebbtide) {importlib.metadata.version('ebbtide')}")
            sys.exit(0)
        if not asked.command:
            raise ValueError("give the program to run")
        os.chdir(asked.folder)
        options = run_options(wrapper.name, asked, batch)
    except (ValueError, OSError) as error:
        print(f"ebbtide: {wrapper.name}: {error}", file=sys.stderr, flush=True)
        sys.exit(MISTAKE)
    sys.argv = ["ebbtide", "run", *options, "--submission-id", key, "--", *asked.command]
    commands.main()
    sys.exit(0)


def run_options(launcher: str, asked: flags.Launch, batch: Settings) -> list[str]:
    """Those of `ebbtide run`. Of two with one name, the later counts. Raises ValueError."""
    environment = os.environ
    ranks = flags.count_ranks(launcher, asked, environment)
    slurm = {name: environment[name] for name in _FOR_RANKS if name in environment}
    if launcher == "srun":  # with the last of these, each rank also gets SLURM_PROCID
        slurm |= dict.fromkeys(["SLURM_NTASKS", "SLURM_NPROCS", "SLURM_STEP_NUM_TASKS"], str(ranks))
        slurm |= {"SLURM_CPUS_PER_TASK": str(asked.threads)} if asked.threads else {}
    environment.update(slurm)
    options = ["-n", str(ranks), *(f"--env={name}={value}" for name, value in (slurm | asked.variables).items())]
    if workers := _workers(batch):
        options += ["--workers", str(min(workers, ranks))]
    if "SLURM_CPUS_PER_TASK" in slurm and "OMP_NUM_THREADS" not in {*environment, *asked.variables}:
        options += ["--threads", str(count(slurm["SLURM_CPUS_PER_TASK"]))]
    if name := asked.name or environment.get("SLURM_JOB_NAME"):
        index = environment.get("SLURM_ARRAY_TASK_ID")
        options += [f"--name={name.replace('/', '-')}" + (f"-{index}" if index else "")]
    if _needs_copy(asked, Path(batch.script)):
        options += ["--include", batch.script]
    own = shlex.split(environment.get(OPTIONS_VARIABLE, ""))
    return [*options, *_time_option(batch.time_s), *own, *_time_option(asked.time_s)]


def _workers(batch: Settings) -> int | None:
    try:
        return count(text) if (text := os.environ.get(WORKERS_VARIABLE, "").strip()) else batch.workers
    except ValueError as error:
        raise ValueError(f"{WORKERS_VARIABLE}: {error}") from None


def _needs_copy(asked: flags.Launch, script: Path) -> bool:
    """Whether the ranks are told of the script's hidden copy, as by `srun bash $0 task`. Otherwise it stays here."""
    told = [*asked.command, *asked.variables.values(), *(value for name, value in os.environ.items() if name != "_")]
    return script.name.startswith(HELD_PREFIX) and any(script.name in text for text in told)


def _time_option(time_s: float) -> list[str]:
    """A job may take longer than at its fixed size, and must not be suspended for that."""
    return ["--max-time", f"{time_s * Limits(1, 1, 1).stretch:.0f}"] if time_s else []
