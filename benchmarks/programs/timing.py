"""How long do public MPI programs take under `ebbtide run`, beside their own `mpiexec` on the same cores?

Each rank has a core. The machine is already up, and checkpoints are taken as by default. Runs alternate, and are timed
from the launch until the files are back. The benchmark stops if any output or file differs from the reference.
"""

import os
import shlex
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from benchmarks.common import add_parts, make_parser
from benchmarks.programs import outcomes
from benchmarks.programs.recipes import RECIPES, Recipe, build
from benchmarks.solvers.sites import Site, one_machine


def seconds_under(launcher: list[str], recipe: Recipe, folder: Path) -> float:
    with tempfile.TemporaryDirectory() as top, open(folder / (recipe.stdin or os.devnull)) as stdin:
        copy, began = shutil.copytree(folder, Path(top, "copy")), time.monotonic()
        command = [*launcher, *outcomes.command_of(recipe, folder)]
        done = subprocess.run(command, cwd=copy, env=os.environ | outcomes.VARIABLES, stdin=stdin, capture_output=True)
        assert not done.returncode, done.stderr.decode()
        return time.monotonic() - began


def compare_once(site: Site, recipe: Recipe, folder: Path) -> str:
    right = outcomes.under_mpiexec(recipe, folder)
    open_mpi = [*shlex.split(outcomes.OPEN_MPI), "-n", str(recipe.ranks)]
    mpi_s = seconds_under(open_mpi if recipe.uses_open_mpi else site.mpiexec, recipe, folder)
    own_s = seconds_under(site.ebbtide_run(recipe.ranks, folder.name), recipe, folder)
    with site.cluster.client() as client:
        faults = outcomes.differences(recipe, right, outcomes.of_job(client, folder.name, recipe, folder, own_s))
        client.delete(folder.name)
    assert not faults, faults
    return f"{own_s:.1f} s against {mpi_s:.1f}, or {own_s / mpi_s:.2f}"


def main() -> None:
    parser = make_parser("programs.timing", __doc__)
    cores = len(os.sched_getaffinity(0))
    add_parts(parser, [name for name, recipe in RECIPES.items() if recipe.ranks <= cores], "PROGRAM")
    parser.add_argument("--built", type=Path, default=Path("build/programs"), help="keeps builds and references")
    parser.add_argument("--runs", type=int, default=3)
    given = parser.parse_args()
    for name in given.parts:
        folder = build(name, recipe := RECIPES[name], given.built.absolute())
        with one_machine(recipe.ranks) as site:
            for _ in range(given.runs):
                print(f"{name}: {compare_once(site, recipe, folder)}", flush=True)


if __name__ == "__main__":
    main()
