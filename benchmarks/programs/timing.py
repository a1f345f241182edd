"""How long do public MPI programs take under `ebbtide run`, beside their own `mpiexec` on the same cores?

Each rank has a core. The machine is already up, and checkpoints are taken as by default. Runs alternate, and are timed
from the launch until the files are back. The benchmark stops if any output or file differs from the reference.

Four programs are made to run for about a minute. They print their own time, so the rest is their start and end.
"""

import os
import re
import shlex
import shutil
import subprocess
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from benchmarks.common import add_parts, make_parser
from benchmarks.programs import outcomes
from benchmarks.programs.recipes import RECIPES, Recipe, build
from benchmarks.solvers.sites import Site, one_machine

# How to lengthen a program's case, and where it prints the minutes and seconds that it has taken.
LONG = {
    "lammps": ("sed -i 's/^run .*/run 15000/' melt.in", r"Loop time of ()(\S+)"),
    "cloverleaf": ("sed -i 's/=500/=1920/; s/end_step=2000/end_step=300/' clover.in", r"Wall clock +()(\S+)"),
    "espresso": ("sed -i s/nstep=4/nstep=28/ silicon.in", r"PWSCF +:.*CPU +(?:(\d+)m)? *(\S+)s WALL"),
    "openfoam": ("sed -i 's/^endTime .*/endTime 0.5;/' system/controlDict", r"ClockTime = ()(\d+)"),
}


def seconds_under(launcher: list[str], recipe: Recipe, folder: Path, clock: str) -> tuple[float, str]:
    """Also returns a remark on the program's own time."""
    with tempfile.TemporaryDirectory() as top, open(folder / (recipe.stdin or os.devnull)) as stdin:
        copy, began = shutil.copytree(folder, Path(top, "copy")), time.monotonic()
        command = [*launcher, *outcomes.command_of(recipe, folder)]
        done = subprocess.run(command, cwd=copy, env=os.environ | outcomes.VARIABLES, stdin=stdin, capture_output=True)
        passed_s = time.monotonic() - began
    assert not done.returncode, done.stderr.decode()
    readings = re.findall(clock, (done.stdout + done.stderr).decode()) if clock else []
    return passed_s, "".join(f" ({60 * int(m or 0) + float(s):.1f} by its own clock)" for m, s in readings[-1:])


def compare_once(site: Site, recipe: Recipe, folder: Path, clock: str) -> str:
    right = outcomes.under_mpiexec(recipe, folder)
    open_mpi = [*shlex.split(outcomes.OPEN_MPI), "-n", str(recipe.ranks)]
    mpi_s, mpis = seconds_under(open_mpi if recipe.uses_open_mpi else site.mpiexec, recipe, folder, clock)
    own_s, owns = seconds_under(site.ebbtide_run(recipe.ranks, folder.name), recipe, folder, clock)
    with site.cluster.client() as client:
        faults = outcomes.differences(recipe, right, outcomes.of_job(client, folder.name, recipe, folder, own_s))
        client.delete(folder.name)
    assert not faults, faults
    return f"{own_s:.1f} s{owns} against {mpi_s:.1f}{mpis}, or {own_s / mpi_s:.2f}"


def main() -> None:
    parser = make_parser("programs.timing", __doc__)
    cores = len(os.sched_getaffinity(0))
    add_parts(parser, [name for name, recipe in RECIPES.items() if recipe.ranks <= cores], "PROGRAM")
    parser.add_argument("--built", type=Path, default=Path("build/timing"), help="keeps builds and references")
    parser.add_argument("--runs", type=int, default=3)
    given = parser.parse_args()
    for name in given.parts:
        lengthening, clock = LONG.get(name, ("", ""))
        recipe = replace(RECIPES[name], build=f"{RECIPES[name].build}\n{lengthening}")
        folder = build(name, recipe, given.built.absolute())
        with one_machine(recipe.ranks) as site:
            for _ in range(given.runs):
                print(f"{name}: {compare_once(site, recipe, folder, clock)}", flush=True)


if __name__ == "__main__":
    main()
