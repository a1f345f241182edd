"""Turns a launcher's command line into an `ebbtide run`."""

import importlib.metadata
import os
import shlex
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import NoReturn

import msgspec

from ebbtide.cli import main as commands
from ebbtide.cli.batch import flags, variables
from ebbtide.cli.batch.gate import Settings
from ebbtide.cli.batch.values import Export, count
from ebbtide.cli.batch.wrappers import without_wrappers
from ebbtide.job.environment import is_of_a_host
from ebbtide.job.loading.whole_folder import HELD_PREFIX
from ebbtide.job.spec import Limits, Step
from ebbtide.job.steps import tasks_per_node

OPTIONS_VARIABLE = "EBBTIDE_RUN_OPTIONS"
WORKERS_VARIABLE = "EBBTIDE_WORKERS"  # the fixed size of each job that has more ranks than that
MISTAKE = 2
# Snakemake sets each of these to the cores of a whole rule.
_OF_A_RULE = """OMP_NUM_THREADS GOTO_NUM_THREADS OPENBLAS_NUM_THREADS MKL_NUM_THREADS NUMEXPR_NUM_THREADS
    VECLIB_MAXIMUM_THREADS""".split()  # noqa: SIM905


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
    options, chosen = ["-n", str(ranks)], variables.of_ranks(environment) | asked.variables
    if launcher == "srun":
        step, of_the_step = _become_step(asked, ranks, batch)
        options += ["--step", msgspec.json.encode(step).decode()]
        chosen |= of_the_step
    options += (f"--env={name}={value}" for name, value in chosen.items())
    if workers := _workers(batch):
        options += ["--workers", str(min(workers, ranks))]
    if "SLURM_CPUS_PER_TASK" in chosen and "OMP_NUM_THREADS" not in {*environment, *chosen}:
        options += ["--threads", str(count(chosen["SLURM_CPUS_PER_TASK"]))]
    if ranks > 1 and _is_a_rules_share(ranks, chosen):
        print(f"ebbtide: the rule's {ranks} threads are taken for its {ranks} ranks, so each has one", file=sys.stderr)
        environment.update(dict.fromkeys(_OF_A_RULE, "1"))
    if (name := asked.name or environment.get("SLURM_JOB_NAME")) and name != batch.unchosen_name:
        index = environment.get("SLURM_ARRAY_TASK_ID")
        options += [f"--name={name.replace('/', '-')}" + (f"-{index}" if index else "")]
    if _needs_copy(asked, Path(batch.script)):
        options += ["--include", batch.script]
    own = shlex.split(environment.get(OPTIONS_VARIABLE, ""))
    return [*options, *_time_option(batch.time_s), *own, *_time_option(asked.time_s)]


def _become_step(asked: flags.Launch, ranks: int, batch: Settings) -> tuple[Step, dict[str, str]]:
    """Gives this process the variables and the input that `srun` would pass on. Also returns those that it names."""
    environment = os.environ
    tasks = tasks_per_node(ranks, flags.count_nodes(asked, ranks, environment))
    threads = asked.threads or (count(text) if (text := environment.get("SRUN_CPUS_PER_TASK")) else None)
    kills = asked.kills_on_bad_exit
    if kills is None:
        kills = flags.is_on(environment.get("SLURM_KILL_BAD_EXIT", "0"))
    export = asked.export or Export(environment.get("SLURM_EXPORT_ENV", "ALL"))
    if not (asked.export or export.has_all):
        remark = "srun follows the batch's --export, as under Slurm. `srun --export=ALL` passes all variables"
        print(f"ebbtide: {remark}", file=sys.stderr)
    passed = export.for_a_step(environment)
    of_the_step = variables.of_a_step(batch.step, tasks, asked.name, threads)
    needed_here = {name: value for name, value in environment.items() if is_of_a_host(name)}
    environment.clear()
    environment.update(needed_here | passed | of_the_step)
    if asked.readers == "none":
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    named = {name: passed[name] for name in (asked.export.names if asked.export else []) if name in passed}
    return Step(len(tasks), input_to_all=asked.readers == "all", kills_on_bad_exit=kills), named | of_the_step


def _is_a_rules_share(ranks: int, chosen: Mapping[str, str]) -> bool:
    """With `mpiexec -n {threads}`, a job would otherwise take the square of the cores that its rule has asked for.

    A launcher's flag or `--cpus-per-task` speaks of each rank, so a job that has asked by those keeps its threads.
    """
    if chosen.get("SLURM_CPUS_PER_TASK") == str(ranks) or not chosen.keys().isdisjoint(_OF_A_RULE):
        return False
    return all(os.environ.get(name) == str(ranks) for name in _OF_A_RULE)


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
