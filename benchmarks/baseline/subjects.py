"""The jobs on which the estimate is tried. Each takes 10 to 25 s at a length of 1."""

import shutil
import sys
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from benchmarks.common import ROOT
from benchmarks.programs import outcomes
from benchmarks.programs.recipes import RECIPES, build

HERE = Path(__file__).parent
# The iterations of each.
SOLVERS = {"krylov": 30, "stencil": 16, "transpose": 16, "spectral": 16, "boltzmann": 16, "particles": 16, "sweep": 16}
FLEET = {"seismic": 30, "groundwater": 30, "wildfire": 40, "tokamak": 40, "oilfield": 24, "shield": 30}
HABITS = {"sleeps": 30, "writes": 30, "polls": 30, "spawns": 30}
NAMES = [*RECIPES, *HABITS, *(f"{name}:{blocks}" for name in SOLVERS for blocks in (1, 8)), *FLEET]


@dataclass(frozen=True)
class Subject:
    """An MPI program. If it has a `target`, Ebbtide runs that Python job in its place."""

    folder: Path
    command: list[str]
    ranks: int
    target: str = ""
    params: dict[str, Any] = field(default_factory=dict)
    has_spare_blocks: bool = False
    stdin: Path | None = None
    uses_open_mpi: bool = False


def prepare(name: str, workers: int, length: float, built: Path, scratch: Path) -> Subject:
    """A public program keeps its own size and length. "krylov:8" is a solver with eight blocks for each worker."""
    if recipe := RECIPES.get(name):
        folder = build(name, recipe, built)
        stdin = folder / recipe.stdin if recipe.stdin else None
        command = outcomes.command_of(recipe, folder)
        return Subject(folder, command, recipe.ranks, stdin=stdin, uses_open_mpi=recipe.uses_open_mpi)
    name, _, blocks = name.partition(":")
    iterations = round((SOLVERS | FLEET | HABITS)[name] * length)
    params = {"workers": workers, "iterations": iterations}
    if name in HABITS:
        shutil.copy(HERE / "habits.py", scratch)
        return Subject(scratch, [sys.executable, "habits.py", name, str(iterations)], workers)
    if name in SOLVERS:
        command = [sys.executable, "on_mpi.py", name, str(iterations), "1"]
        params |= {"solver": name, "blocks": workers * int(blocks)}
        return Subject(ROOT / "benchmarks/solvers", command, workers, "on_ebbtide.py:Solve", params, blocks != "1")
    for file in HERE / "small_fleet.py", ROOT / "benchmarks/fleet/jobs.py", ROOT / "benchmarks/fleet/solvers.py":
        shutil.copy(file, scratch)
    command = [sys.executable, "small_fleet.py", name, str(iterations)]
    return Subject(scratch, command, workers, "small_fleet.py:Solve", params | {"name": name}, has_spare_blocks=True)
