"""`ebbtide.run`: builds a job as `submit` does, but from the user's own files, and runs it on this computer.

Only the class's name and its parameters reach the blocks. See journal/run-takes-a-class.md.
"""

import inspect
import operator
import os
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ebbtide.job import params as job_params
from ebbtide.job import values
from ebbtide.job.api import Job, JobError
from ebbtide.job.loading.program import BESIDE_REAL_FILE, Program
from ebbtide.job.outcome import Outcome
from ebbtide.job.process import fresh
from ebbtide.job.targets import locate_class, package_root
from ebbtide.rank.local import LocalRanks
from ebbtide.rank.messages import StartInPlace

if TYPE_CHECKING:
    from ebbtide.job.main_block import Setting


def run(kind: type[Job], /, *args: Any, **params: Any) -> Outcome:
    """Runs the job `kind(*args, **params)` to its end, with a process for each block. Every argument is the job's."""
    return _run(kind, args, params, None)


def run_for(iterations: int, kind: type[Job], /, *args: Any, **params: Any) -> Outcome:
    """As `run`, but ends the job after this many iterations, unless it has stopped sooner."""
    if not hasattr(iterations, "__index__") or operator.index(iterations) < 0:
        raise JobError(f"the first argument of ebbtide.run_for is a number of iterations, not {iterations!r:.80}")
    return _run(kind, args, params, iterations)


def _run(kind: type[Job], args: tuple[Any, ...], params: dict[str, Any], limit: int | None) -> Outcome:
    _check_is_class(kind)
    start = start_order(kind)
    params = _by_name(kind, args, params)
    job_params.pack(params)  # which refuses whatever `submit` would
    encoded = values.dumps(params)
    # Not at the top: a rank that an earlier release suspended may load this module, beside its older ones.
    from ebbtide.job.main_block import MainBlock, differing, plain_values

    main_block = MainBlock(kind)
    settings = plain_values(main_block.settings(params))
    blocks, imported = fresh.call(partial(_try_build, start, encoded, list(settings)), Path(start.folder))
    _refuse_lost(main_block.lost_seeds() + differing(settings, imported))
    with LocalRanks(blocks) as ranks:
        ranks.start_in_place(start, encoded)
        ranks.setup()
        iterations, stop = 0, False
        while not stop and (limit is None or iterations < limit):
            stop, iterations = ranks.step(iterations), iterations + 1
        return ranks.finish(iterations)


def _refuse_lost(lost: list[str]) -> None:
    if lost:
        raise JobError(
            f"the script's main block sets {', '.join(lost)}, which the job uses. Blocks do not run a main block, so "
            "they would compute without that. Pass it as a parameter, or set it at import or in the constructor"
        )


def _check_is_class(kind: object) -> None:
    if isinstance(kind, Job):
        name = type(kind).__name__
        raise JobError(
            f"ebbtide.run takes a job's class and its parameters, not an object. Change ebbtide.run({name}(...)) to "
            f"ebbtide.run({name}, ...), or to ebbtide.run_for(N, {name}, ...) to stop after N iterations.\n"
            "As on a cluster, each block imports the class's file and calls the class. The seeds and settings of a "
            "main block, a notebook or a test reach no block, and neither does sys.argv. Pass them as parameters, "
            "or set them at import or in the constructor"
        )
    if not (isinstance(kind, type) and issubclass(kind, Job)):
        raise JobError(f"ebbtide.run takes a subclass of ebbtide.Job, not {kind!r:.80}")


def _by_name(kind: type[Job], args: tuple[Any, ...], params: dict[str, Any]) -> dict[str, Any]:
    """A block calls `kind(**params)`, so each positional argument gets the name that the constructor has for it."""
    declared = list(inspect.signature(kind.__init__).parameters.values())[1:]
    names = [one.name for one in declared if one.kind is one.POSITIONAL_OR_KEYWORD]
    if len(args) > len(names) or (args and declared[0].name != names[0]):
        raise JobError(
            f"{kind.__name__} has no name for each of its {len(args)} positional arguments, and blocks get their "
            "parameters by name. Pass them as keywords"
        )
    named = dict(zip(names, args, strict=False))
    if twice := sorted(named.keys() & params.keys()):
        raise JobError(f"{kind.__name__} is given {twice[0]} twice, by its position and by its name")
    return named | params


def start_order(kind: type[Job]) -> StartInPlace:
    """The order that makes a rank load this class from where it lies."""
    file, module, name = locate_class(kind)
    if root := package_root(file, module):
        return StartInPlace(str(root), f"./{file.relative_to(root)}:{name}", os.getcwd())
    beside = {BESIDE_REAL_FILE: str(file.resolve().parent)} if file.is_symlink() else {}
    return StartInPlace(str(file.parent), f"{file.name}:{name}", os.getcwd(), beside)


def _try_build(start: StartInPlace, params: bytes, settings: "list[Setting]") -> "tuple[int, dict[Setting, object]]":
    """The number of blocks, and the values that a block has for these settings."""
    from ebbtide.job.main_block import plain_values

    program = Program(start.folder, start.entry, start.import_folders).enter()
    os.chdir(start.working_folder)
    return program.build(values.loads(params)).blocks, plain_values(settings)
