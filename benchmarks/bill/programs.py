"""Unchanged public programs as jobs of any length, and their runs under `mpiexec`."""

import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, replace
from pathlib import Path

from msgspec import Struct

from benchmarks.programs import outcomes
from benchmarks.programs.recipes import RECIPES, Recipe
from ebbtide.job.process.environment import ENVIRONMENT
from ebbtide.lab.estimate.figures import Figures
from ebbtide.lab.estimate.watch import computing_s, read_figures, watching

_TEALEAF = Recipe(
    "",
    """checkout UK-MAC/TeaLeaf_ref 019aa2f7da9df9559e6a0890d14f961738711ca7
    make -sC source COMPILER=GNU MPI_COMPILER=mpif90.mpich C_MPI_COMPILER=mpicc.mpich CFLAGS_GNU=-O2 \\
        FLAGS_GNU='-O2 -cpp -ffree-line-length-none -fallow-argument-mismatch'
    mv source/tea_leaf .""",
)


@dataclass(frozen=True)
class Scalable:
    """A program whose command has {steps}, and its ranks as a grid of {columns} by {rows}."""

    recipe: Recipe
    command: str
    steps_a_second: float  # under mpiexec with four ranks, or eight for LULESH, on the host of the journal's figures
    steps_in: tuple[str, str] | None = None  # or else the input that has the steps, and what stands before them

    def with_input(self, folder: Path, seconds: float) -> Path:
        """The folder to run in, given the built one."""
        if not self.steps_in:
            return folder
        (name, key), steps = self.steps_in, round(seconds * self.steps_a_second)
        copy = shutil.copytree(folder, folder.with_name(f"{folder.name}-{steps}"), dirs_exist_ok=True)
        (copy / name).write_text(re.sub(rf"{key}\d+", f"{key}{steps}", (folder / name).read_text()))
        return copy

    def lasting(self, seconds: float, ranks: int) -> Recipe:
        columns = 2 if ranks % 2 == 0 else ranks
        sizes = {"steps": round(seconds * self.steps_a_second), "columns": columns, "rows": ranks // columns}
        sizes |= {"width": 20 * columns, "height": 20 * ranks // columns}
        return replace(self.recipe, command=self.command.format(**sizes), ranks=ranks, stdin=None)


PROGRAMS = {
    # Refinement round a moving sphere, with no load balancing.
    "miniamr": Scalable(
        RECIPES["miniamr"],
        "./miniamr --npx {columns} --npy {rows} --init_x 2 --init_y 2 --init_z 2 --nx 8 --ny 8 --nz 8 --num_vars 10"
        " --num_refine 2 --max_blocks 2500 --lb_opt 0 --num_tsteps {steps} --stages_per_ts 10 --num_objects 1"
        " --object 2 1 0.3 0.3 0.5 0.008 0.005 0 0.25 0.25 0.25 0 0 0 --checksum_freq 50 --report_diffusion"
        " --report_perf 0",
        10,
    ),
    # Regions of unequal cost. Its ranks must be a cube.
    "lulesh": Scalable(RECIPES["lulesh"], "./lulesh -s 36 -r 11 -b 4 -c 16 -i {steps}", 10),
    # LAMMPS, whose outer slabs are nearly empty.
    "droplet": Scalable(RECIPES["lammps"], "lmp -in droplet.in -log none -var steps {steps}", 72),
    # Balanced.
    "comd": Scalable(
        replace(RECIPES["comd"], timings=RECIPES["comd"].timings.replace("32000", r"\d+000")),
        "./comd -i {columns} -j {rows} -x {width} -y {height} -z 20 -N {steps}",
        22,
    ),
    # Balanced, with thousands of reductions a second.
    "tealeaf": Scalable(_TEALEAF, "sh tealeaf.sh {steps}", 7),
    # Nothing has been tuned on these two.
    "cloverleaf": Scalable(
        RECIPES["cloverleaf"],
        "sh -c './clover_leaf > /dev/null 2>&1 && if [ $PMI_RANK = 0 ]; then grep step: clover.out; fi'",
        60,
        ("clover.in", "end_step="),
    ),
    "espresso": Scalable(RECIPES["espresso"], "pw.x -i silicon.in", 0.2, ("silicon.in", "nstep=")),
}


class Reference(Struct):
    """One run under `mpiexec`."""

    seconds: float
    computing_s: list[float]  # of each rank, in no order
    printed: list[bytes]  # by each rank
    figures: Figures | None = None  # as `ebbtide estimate` would save them


def under_mpiexec(recipe: Recipe, folder: Path, cpus: list[int]) -> Reference:
    """Runs in a copy of `folder`, with each rank on one of `cpus`."""
    mpich = [str(Path(sys.executable).with_name("mpiexec"))]
    with tempfile.TemporaryDirectory() as top:
        (logs := Path(top, "waits")).mkdir()
        script = f"""rank=${{PMI_RANK:-$OMPI_COMM_WORLD_RANK}} cpus=({" ".join(map(str, cpus))})
            exec taskset -c ${{cpus[rank]}} "$@" > {top}/$rank"""
        words = [*(shlex.split(outcomes.OPEN_MPI) if recipe.uses_open_mpi else mpich), "-n", str(recipe.ranks)]
        words += ["bash", "-c", script, "bash", *outcomes.command_of(recipe, folder)]
        copy, began = shutil.copytree(folder, Path(top, "copy")), time.monotonic()
        variables = os.environ | ENVIRONMENT | {"TMPDIR": top} | watching(os.environ, logs)
        subprocess.run(words, cwd=copy, env=variables, stdin=subprocess.DEVNULL, check=True)
        seconds = time.monotonic() - began
        printed = [Path(top, str(rank)).read_bytes() for rank in range(recipe.ranks)]
        return Reference(seconds, computing_s(logs), printed, read_figures(folder.name, logs))


def differences(recipe: Recipe, right: list[bytes], seen: list[bytes]) -> list[str]:
    """Between what the ranks have printed in two runs, other than timings."""
    parts = ({f"rank {rank}'s output": data for rank, data in enumerate(printed)} for printed in (right, seen))
    return outcomes.differences(recipe, *(outcomes.Outcome([], 0.0, one) for one in parts))
