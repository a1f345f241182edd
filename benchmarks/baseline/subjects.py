"""The jobs on which the estimate is tried. Each takes 10 to 25 s at a length of 1."""

import shutil
import sys
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from benchmarks.common import ROOT
from benchmarks.fleet.jobs import JOBS, WORKERS
from benchmarks.programs import outcomes
from benchmarks.programs.recipes import RECIPES, Recipe, build

HERE = Path(__file__).parent
# The iterations of each.
SOLVERS = {"krylov": 30, "stencil": 16, "transpose": 16, "spectral": 16, "boltzmann": 16, "particles": 16, "sweep": 16}
FLEET = {"seismic": 30, "groundwater": 30, "wildfire": 40, "tokamak": 40, "oilfield": 24, "shield": 30}
FLEET |= {"antenna": 30, "burner": 30}  # nothing has been tuned on these two
HABITS = {"sleeps": 30, "pauses": 30, "writes": 30, "polls": 30, "spawns": 30}
PUBLIC = RECIPES | {
    "droplet": Recipe("lmp -in droplet.in -log none -var steps 1200", uses_open_mpi=True),
    "espresso": replace(RECIPES["espresso"], build=f"{RECIPES['espresso'].build}; sed -i s/nstep=4/nstep=20/ *.in"),
    "gromacs": Recipe(
        "gmx_mpi mdrun -s water.tpr -ntomp 1 -pin off -dlb no -notunepme",
        """gmx -quiet solvate -cs spc216.gro -box 6 6 6 -o water.gro -p water.top > made.log 2>&1
        gmx -quiet grompp -f water.mdp -c water.gro -p water.top -o water.tpr >> made.log 2>&1""",
        uses_open_mpi=True,
    ),
}
NAMES = [
    *(f"{name}{parts}" for name in PUBLIC for parts in ("", ":3")),
    *HABITS,
    "pauses:3",
    *(f"{name}:{blocks}" for name in SOLVERS for blocks in (1, 3, 8)),
    *(f"{name}{form}" for name in FLEET for form in ("", ":3", "-mpi", "-mpi:3")),
]


@dataclass(frozen=True)
class Subject:
    """An MPI program. If it has a `target`, Ebbtide runs that Python job in its place."""

    folder: Path
    command: list[str]
    ranks: int
    target: str = ""
    params: dict[str, Any] = field(default_factory=dict)
    parts: int = 1  # Ebbtide's ranks or blocks, for each rank of `mpiexec`
    stdin: Path | None = None
    uses_open_mpi: bool = False


def prepare(name: str, workers: int, length: float, built: Path, scratch: Path) -> Subject:
    """A public program keeps its own size and length.

    "krylov:8" has eight blocks or ranks for each worker. A solver of the fleet is a Python job, with a block for each
    tile by default, unless its name ends in "-mpi".
    """
    name, _, given = name.partition(":")
    parts, is_program, name = int(given or 1), name.endswith("-mpi"), name.removesuffix("-mpi")
    if recipe := PUBLIC.get(name):
        folder = build(name, recipe, built)
        stdin = folder / recipe.stdin if recipe.stdin else None
        command = outcomes.command_of(recipe, folder)
        return Subject(folder, command, recipe.ranks, parts=parts, stdin=stdin, uses_open_mpi=recipe.uses_open_mpi)
    iterations = round((SOLVERS | FLEET | HABITS)[name] * length)
    params = {"workers": workers, "iterations": iterations}
    if name in HABITS:
        shutil.copy(HERE / "habits.py", scratch)
        return Subject(scratch, [sys.executable, "habits.py", name, str(iterations)], workers, parts=parts)
    if name in SOLVERS:
        command = [sys.executable, "on_mpi.py", name, str(iterations), "1"]
        params |= {"solver": name, "blocks": workers * parts}
        return Subject(ROOT / "benchmarks/solvers", command, workers, "on_ebbtide.py:Solve", params, parts)
    for file in HERE / "small_fleet.py", ROOT / "benchmarks/fleet/jobs.py", ROOT / "benchmarks/fleet/solvers.py":
        shutil.copy(file, scratch)
    command = [sys.executable, "small_fleet.py", name, str(iterations), str(workers)]
    if is_program:
        return Subject(scratch, command, workers, parts=parts)
    parts = parts if given else JOBS[name].tiles // WORKERS
    params |= {"name": name, "blocks": parts * workers}
    return Subject(scratch, command, workers, "small_fleet.py:Solve", params, parts)
