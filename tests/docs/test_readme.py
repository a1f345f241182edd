"""The README's first screen, as a newcomer would type it."""

import subprocess
import sys

import pytest

from ebbtide.fabric.library import IN_A_WHEEL, library_folder
from tests.conftest import run_command
from tests.docs.pages import ROOT, listings, shell

SOLVER = f"""#!{sys.executable}
from pathlib import Path
from mpi4py.MPI import COMM_WORLD as world

total = world.allreduce(world.rank * int(Path("input.dat").read_text()))
if world.rank == 0:
    print(world.size, "ranks")
    Path("output.dat").write_text(str(total))
"""


def test_the_make_targets_exist():
    targets = [line.split()[1] for line in listings("README.md", "sh")[0].splitlines() if line.startswith("make ")]
    plan = shell(f"make --dry-run {' '.join(targets)}", ROOT)
    assert "ebbtide demo" in plan and "pytest" in plan


def test_an_installed_copy_has_every_file_and_runs(tmp_path):
    offline = ["--no-index", "--no-deps", "--no-build-isolation", "--no-compile", "--target", tmp_path]
    subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", *offline, ROOT], check=True)
    files = [file for file in (ROOT / "src").rglob("*") if file.is_file() and "__pycache__" not in file.parts]
    current = library_folder()  # a checkout also keeps the builds of earlier sources
    files = [file for file in files if current.parent not in file.parents]
    files += [IN_A_WHEEL / file.name for file in current.iterdir()]
    assert [file for file in files if not (tmp_path / file.relative_to(ROOT / "src")).exists()] == []
    assert "Same bits" in shell(
        "bin/ebbtide check ebbtide/examples/heat.py:Heat -p size=32 -p blocks=4 --iterations 2",
        tmp_path,
        PYTHONPATH=".",
    )


@pytest.mark.story
def test_the_first_program(tmp_path):
    (tmp_path / "input.dat").write_text("10")
    (tmp_path / "solver").write_text(SOLVER)
    (tmp_path / "solver").chmod(0o755)
    try:
        with_quick_boots = listings("README.md", "sh")[1].replace("ebbtide up", "ebbtide up --speed 20")
        printed = shell(with_quick_boots, tmp_path)
    finally:
        run_command("down", "-C", tmp_path / ".ebbtide", cwd=tmp_path, status=None)
    assert "4 ranks" in printed and "/#token=" in printed and "Warning" not in printed
    assert (tmp_path / "output.dat").read_text() == "60"
